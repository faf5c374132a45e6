# G10: a retried `Hold` or `Unhold` got `OUTCOME_UNKNOWN` for ever

Found by independent testing of the Go client on 5b613b91.

## How it showed

Once the file had been removed, no retry got the first reply.

## Cause

The retry record has only the first step's reply, and the gateway gave up when it could not repeat the later steps.

## Fix

No held file can be removed, so one that is gone shows that the `Unhold` is done. It gets the recorded attributes without the hold. A `Hold` in a session whose path is gone gets its recorded `EXISTS`.

## Cost, and what remains

A retried `Unhold` of a file with links in several directories still gets `OUTCOME_UNKNOWN` while a hold of that name has been placed again, since nothing tells that from one that stayed. If the file exists, it gets the present attributes.
Both need the retry record to hold the last step's reply, which is a change of the rules.

## Test

`TestARetriedHoldOrUnholdGetsItsFirstAnswerOnceTheFileIsGone`.

## Attacked

The change was read, and the case was run again with and without its trigger.
What remains has a test in `client/known_cells_test.go`.

## Other ways, rejected by argument

| Way | Why not |
|---|---|
| A gateway remembers the last reply | A retry mostly goes to another gateway. |
| Lift the hold without the ID, and then keep an empty write under it | After a crash between the two, the retry would lift a later hold. |
| Note each finished `Unhold` in an xattr of the root | It changes the root, once for each such file of a tree. |

The rule that would end it: a reply to `Unhold` that has `more` is not kept, so that the gateway can send every step under the client's ID.
