# OPS16: a copy at the store's path ended a true alarm

## Who found it

A known issue, for which independent testing of the operator's tools on 1270936f made a script.

## How it showed

A second machine had an intact copy at the store's path. Its `verify` ended the alarm, and `status` said clean while `get` failed.

## Cause

The path and the markers were all that identified the store, and a copy has both.

## Fix

`store set` notes the inode number, birth and ctime of the folder's marker. A folder that has neither that inode nor that ctime is a copy, and its runs are kept apart like those at another address.
For a store that an older release set, the next `up`, `collect` or finding of damage notes it. Release 0.7.0 ignores the field.

A marker that each finding leaves was considered. A nightly `rsync` would carry that to the copy, and not the rot, which changes no size or time.

What remains: a snapshot of the whole disk, a share that shows neither true inodes nor ctimes, and a bucket's copy behind the same name.

## Cost

A folder that was restored at its path needs `store set`, as the manual already demanded, before `verify` counts there.

## Test

`TestACopyAtTheStoresPathEndsNoAlarmUntilItIsSet`.
