# VP4: collect could not free a full bucket

## Who found it

A review of 75836594 against public reports of similar systems.

## How it showed

After an election, `collect` failed on a full bucket before it had removed anything. A mount gave `EIO`.

## Cause

The survey stored the new reign's link first, and only a folder's `ENOSPC` was excused.

## Fix

A run now removes before it writes at all, which also helps where "full" cannot be told from any other refusal. If the store is still full, the run keeps the expired records and the old notes, so the next one repeats it.
One function, which every request passes, turns a bucket's "full" into `ENOSPC` and ends the tries.

The first version knew 507 and the quota codes. That was a wrong guess: a real MinIO on a 150 MiB disk answered a part with a 500, `InternalError`, whose message alone names the full disk. Ceph's codes were not tried on a server.
MinIO had not given the room back 3 s after the removals.

`trash drop` had the same flaw. It could not store its list of dead blobs, so in a large store the next run found none. It now removes the notes of the last sweep, which takes no room, and the next run sweeps.

## Test

`blob.TestAFullBucketGivesENOSPCAndCanBeCollected`, and the three tests that follow it.
