# USR1: `undelete` brought back damage, which no repair could mend

## Who found it

Independent testing of an archive's daily work on 1270936f.

## How it showed

A blob rotted in the trash. `undelete` exited 0, also where that replaced a sound file. `verify --repair-from` then found nothing in an intact copy of the store.

## Cause

`Duplicate` linked the blob unread, under a new name. A repair sought only that name, and never looked at the trash.

## Fix

`Duplicate` reads the blob first, and fails unless it is intact. A live file passes for back only if it is intact too.
A run with `--repair-from` goes on to the trash beneath its path. For a live file that the copy lacks, it also tries the blobs of that path's records with the same digest.

Damage that stays in the trash gives a warning and no alarm, since removing a bad file is how an operator gives it up.

## Cost

`undelete` reads all that it brings back, and from a bucket downloads it. A repairing run also reads the trash. `put` reads back a file that fills an empty one.

## Test

`TestUndeleteRefusesDamageUntilARepairHasReachedTheTrash` and `TestADamagedBlobIsNotDuplicated`.
