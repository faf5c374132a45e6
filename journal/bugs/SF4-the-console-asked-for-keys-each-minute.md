# SF4: the console ran a `credential_process` each minute

**Found by** independent testing of the fix of [OPS6](OPS6-a-store-that-took-no-saves-raised-no-alarm.md).

**How it showed.** The program ran again each minute, though its keys lasted an hour. One that asks for a second factor would ask as often.

**Cause.** Each trial opened the bucket anew.

**Fix.** A watcher keeps the bucket for as long as that shows the cluster's marker.

**Cost.** None.

**Test.** `TestTrialsOfABucketKeepTheirKeysAndMissNoLoss`.
