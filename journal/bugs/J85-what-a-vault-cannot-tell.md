# J85: what a vault cannot tell

## Who found it

A review of the documents and the journal, as a suspected bug.

## How it showed

A mount is cut off just after an `fsync`, until the file has settled, and the vault locks that part. The other way round, an empty file stays unlocked if its mount dies between its `close` and the kernel's release.

## Cause

The cell gets the same requests for a whole file that was synced before its mount died, which is promised to be locked.
And Linux does not say whether a `close` is the last, so the empty file looks like that of `job > file`, whose shell closes a copy before the job writes.

## What was considered

None of these was built.

- Saving as a part at each `fsync` breaks that promise, and leaves the closes of copies as they are.
- Closing the cell's handle at each `close` of an empty file, or giving that a digest, lets a stall lock it under a running job, for good.
- Taking a writer's death by a signal for a failure leaves the log of any service that `SIGTERM` stops unlocked, with no word.

## Verdict

Open. The half second by which a file can settle early is [N6](N6-a-stall-settled-files-early.md)'s bound, and within the promise.

## Test

The known tests `TestAVaultLocksNoPartWhoseMountIsCutOffAfterItsSave` and `TestAnEmptyDepositSettlesIfItsMountDiesBeforeTheRelease`.

## The fix

[A deposit is now a part until a close says that it is whole](../deposits-in-the-mount.md). That took the first and the third of those options, and rules 8 for the empty file. The entry has what remains.

Tests: `TestAVaultLocksNoPartWhoseMountIsCutOffAfterItsSave`, `TestABlankDepositSettlesIfItsMountDiesBeforeTheRelease` and `TestAVaultLocksNothingThatAKilledWriterLeaves`.

## The second fix

[Any sign of failure leaves a part](../deposits-in-the-mount.md#any-sign-of-failure-leaves-a-part). That ends the killed child's mapping, and the half second wherever the mount can see the other descriptor.

Tests: `TestAVaultLocksNoPartWhoseMountDiesJustAfterTheCloseOfACopy`, and more cases of `TestAVaultLocksNothingThatAKilledWriterLeaves`.
The known test of what remains is `TestAVaultLocksNoPartOfAnUnseenWriterWhoseMountDiesJustAfterTheCloseOfACopy`.
