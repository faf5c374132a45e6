# SF6: a deleted bucket raised no alarm

**Found by** independent testing of the fix of [OPS6](OPS6-a-store-that-took-no-saves-raised-no-alarm.md).

**How it showed.** The server answered that the bucket did not exist. Every `put` failed, and `status` said healthy.

**Cause.** Any failure to open a bucket, but for a missing marker, was taken for a machine's lack of keys.

**Fix.** A missing bucket fails the trial too.

**Cost.** None.

**Test.** `TestTrialsOfABucketKeepTheirKeysAndMissNoLoss`.
