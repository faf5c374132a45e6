# USR4: an empty directory came back as an earlier one

## Who found it

Independent testing of an archive's daily work on 1270936f.

## How it showed

An open folder was removed, and made again for one user. After `rm -r` and `undelete` it was open again.

## Cause

An empty directory gave way to an earlier one that it could not inherit from, whether or not that had held anything.

## Fix

It gives way only to one of whose entries the trash has a record.

## Cost

A read of the trash for each such directory.

## Test

`TestAnEmptyDirectoryGivesWayToNoEarlierEmptyOne`.
