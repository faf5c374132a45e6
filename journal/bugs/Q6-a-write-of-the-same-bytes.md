# Q6 and J11: a saved write of the same bytes was overwritten

## Who found it

Independent testing of every promise on 5b613b91.

## How it showed

One mount wrote `state=no` and did not save. Another wrote `state=ok`, which the file held already, and synced. The first one's close overwrote that with no error.

## Cause

A merge found the other's writes by comparing two versions.

## Fix

A save in place stores which ranges were written, and by which save (`contents/history.go`). A draft conflicts where it differs from a later write. [The design](../lists-of-writes.md) has the options.

## Cost

One more object in the store for a file that is changed in place, and a read and a durable write of it at each save. Such a blob's name has 68 bits of chance, where others have 88. Some merges that succeeded now give `ESTALE`.

## What remains

A save that replaced the file counted only where it differed: [RJ5](RJ5-a-rewrite-writes-every-byte.md). A mapping's store of the same value cannot be seen at all.

## Test

`TestASavedWriteOfTheSameBytesIsNotOverwritten`, `TestALostHistoryOnlyCausesAConflict` in `internal/tools/mount`. Each fails without the fix.

## Attacked

Three mounts wrote ranges with and without locks, appended and counted under `F_OFD` locks, beside `trash drop` and `collect`, with a folder and with a bucket. Nothing confirmed was lost. Lists were collected with their blobs, and did not disturb `export`, `undelete`, `verify`, or `store set` of either release. A truncation forgot the list: [RJ4](RJ4-a-truncation-and-the-list-of-writes.md).
