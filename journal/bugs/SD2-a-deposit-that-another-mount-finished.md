# SD2: a deposit that another mount finished stays unlocked

## Who found it

Independent testing of the fix of SM3.

## How it showed

A writer stalled on one mount, and `rsync --inplace` made the file whole on another. The first writer's failed `close` then marked it as a part. That fix brought it.

## Cause

`joinLaterSaves` counts every save that builds on the writer's own as more of her part.

## Fix

None. A save that wrote every byte anew could be told apart, but `rsync --append` looks just like SM3. A part that is locked for years is worse, so that fix stays.

## Test

The known script `SD2-a-deposit-that-another-mount-finished-never-locks`.

## The later fix

Under rules 8 [a deposit has one mount at a time](../deposits-in-the-mount.md). The `rsync` waits, and fails with `EBUSY` if the first writer is still there. A writer whose session has ended marks nothing that another has saved since.
Under rules 7 a save that wrote every byte anew is told apart.

`TestASecondMountWaitsForADepositAndIsThenRefused`, `TestAStalledWriterUnlocksNoDepositThatWasRepeated` and `TestUnderRules7AStalledWriterUnlocksNoDepositThatAnotherMountWroteAnew` replace the script.
