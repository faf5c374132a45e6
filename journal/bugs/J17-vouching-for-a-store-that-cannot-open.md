# J17: executors vouched for stores that they could no longer open

## How it showed

Independent testing on 5b613b91 replaced the files of two running executors by exact copies. Both stayed `current`, and neither could start again.

## Cause

A store checked only that its files' names still existed. A wider test showed that a shortened file could go unnoticed too.

## Fix

The contract of `Store.Apply` now covers those too, and each variant meets it in its own way: [btree](../variant-btree.md), [lsm](../variant-lsm.md), [isam](../variant-isam.md) and [pagelog](../variant-pagelog.md). The host cannot do it for them, since it cannot tell a store's own renames from a stranger's.

## Cost

A few `stat`s for each checkpoint, which were not timed. A file of the right size with wrong bytes is still found only when it is read or audited.

## Test

`TestAStoreNoticesThatAFileOfItsWasDeletedReplacedOrShortened`.

## Attacked

Under load, pagelog noticed a replaced file too late ([RN1](RN1-a-manifest-listed-what-a-copy-lacked.md)). Halved files and older copies were noticed by all four, and new times, modes and links raised no alarm.
