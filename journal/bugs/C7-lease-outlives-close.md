# C7: a lease was still believed after its session's `Close` had freed it

## How it showed

A holder called `Session.Close`, and the reply took 2 s. A rival was granted the exclusive lease at once, while the first lease's `Err` was nil and its `Lost` was open.

## Cause

The session was marked as lost only after the cell's answer, and a lease's `Lost` was closed later still, by a goroutine.

## Fix

`Close` marks the session as lost before it sends. A lease's context is now a child of its session's, so `Lost` is closed in that same step.

## Cost

None.

## Test

`client.TestALeaseIsLostBeforeTheCellHearsOfItsSessionsClose`, which fails without the fix.

## Attacked

The original reproduction passes, and the test fails with the fix taken out. By reading: a lease that is granted during the close is born lost. A program that sends `OpRelease` or `OpCloseSession` itself, through `Do`, does not tell its `Lease`.
