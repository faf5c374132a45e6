# Y8: unexpired records could not be reached once their directory's record had gone

## How it showed

Independent testing of the trash on 5b613b91 found it. A file was removed under a week's period. Its directory was removed after `trash period 3s`, or by a user whose records were then dropped. `undelete` said that the trash had nothing.

## Cause

A path leads to a record only through the record of each removed directory above it.

## Fix

`trash drop` now drops directories last, and spares each beneath which a record stays or could not be listed (`archive/drop.go`).

A shorter period cannot be met in that way, since the rules drop a lapsed record whatever lies beneath it. So an administrator's `trash`, `undelete` and `trash drop` show the
directories that have records in them, and are neither live nor recorded, under `/ledgerline-lost+found` by number (`archive/lostandfound.go`). That also reaches what 0.5.0 has cut off.

The directory's name is still lost in that case. A rule could keep it: a removed directory's record would take the latest deadline of the records in it, if that is later than its own.

## Cost

An administrator's `trash /` and `undelete /` read the whole trash once more, or twice if something is lost. They and `trash drop` keep some tens of bytes for each directory in it.

## Test

`TestDroppingOneUsersRecordsKeepsThePathsToAnothers` and `TestARecordThatOutlivesItsDirectorysCanBeListedRestoredAndDropped` in `client/archive`.

## Attacked

The entries of a lost directory in a second cell were listed by `trash /`, and brought back by `undelete /`.
