# G10: a retried `Hold` or `Unhold` got `OUTCOME_UNKNOWN` for ever

Found by independent testing of the Go client on 5b613b91.

## How it showed

Once the file had been removed, no retry got the first reply.

## Cause

The retry record has only the first step's reply, and the gateway gave up when it could not repeat the later steps.

## Fix

No held file can be removed, so one that is gone shows that the `Unhold` is done. It gets the recorded attributes without the hold. A `Hold` in a session whose path is gone gets its recorded `EXISTS`.

## Cost, and what remains before rules 7

A retried `Unhold` of a file with links in several directories still gets `OUTCOME_UNKNOWN` while a hold of that name has been placed again, since nothing tells that from one that stayed. If the file exists, it gets the present attributes.
Both need the retry record to hold the last step's reply, which is a change of the rules.

## Test

`TestARetriedHoldOrUnholdGetsItsFirstAnswerOnceTheFileIsGone`.

## Attacked

The change was read, and the case was run again with and without its trigger.

## Other ways, rejected by argument

| Way | Why not |
|---|---|
| A gateway remembers the last reply | A retry mostly goes to another gateway. |
| Lift the hold without the ID, and then keep an empty write under it | After a crash between the two, the retry would lift a later hold. |
| Note each finished `Unhold` in an xattr of the root | It changes the root, once for each such file of a tree. |
| A reply that has `more` is not kept | After a gateway's death the retry would start again by its path, which is unpinned by then. It could be refused although pins are gone, or lift another file's hold. |

## The second fix: a rule

Under rules 7, an `Unhold` that gives the cursor with which the kept reply ends runs under the same ID, and its success replaces that reply. The gateway sends every step so, and goes on without the ID if the session has ended or the slot is reused.
A step that finds its hold lifted by another write succeeds, so that this answer is kept too. Each step now also rewrites one retry record.

An `Unhold` during which another hold is placed still ends with `OUTCOME_UNKNOWN`, at its first attempt too.

Tests: `TestARetriedUnholdGetsItsFirstAnswerThoughTheHoldIsBack`, which fails without the fix; `TestAnUnholdIsFinishedThoughItsRetryRecordGoes`; `spec/cases/06-continued.txt`.
