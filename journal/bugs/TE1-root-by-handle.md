# TE1: a change of the root through a handle reached one cell

Found by independent testing of clients and several cells on 1bceb6ac.

## How it showed

After a `Hold` by a handle on `/`, a user removed a file from a vault in the second cell. A `Close` that set the root's mode closed only the first.

## Cause

Two lists said which requests concern every root, and each lacked some.

## Fix

There is one, `concernsEveryRoot`. The other cells get such a `Close` as a `SetAttr`. A session remembers which of its handles are the root's, so the others need no read.

## Cost, and what remains

None.

## Test

`TestEveryChangeOfTheRootThroughAHandleReachesEveryCell`.

## Attacked

The change was read, and the case was run again with and without its trigger.
