# W1. A repair deleted intact blobs from a bucket

Found by independent testing of buckets and the environment on 5b613b91.

## How it showed

Two short outages during `verify --repair-from` lost up to 16 of 150 retained files.

## Cause

A repair deleted the object and then put it, since every PUT asked to replace nothing. It also repaired what it had only failed to read ([W2](W2-an-outage-blamed-on-files.md)).

## Fix

A repair is one PUT, or one upload in parts, without that condition. So is the remaking of piece hashes. A needless repair now puts the same bytes again.

The same kind of mistake: a folder that was unmounted listed as empty, so a collection could have found no marks. That listing now fails.

## Cost

Keys that repair must be allowed to replace an object, and no longer need to delete one.

## Test

`blob.TestARepairThatFailsLeavesWhatWasThere` and `blob.TestAFolderThatIsAwayIsNotTakenForOneWithoutMarks`.

## Attacked

Independent testing reran its script, with and without the trigger. Reading the repair of folders and of uploads in parts showed no other removal.
