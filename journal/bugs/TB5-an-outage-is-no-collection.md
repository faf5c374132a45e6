# TB5: a store's outage was taken for a collection

## Who found it

Independent testing of mounts on several cells and buckets, on 5b613b91.

## How it showed

After a bucket's short outage, an open descriptor read a newer version, or got `ESTALE`.

## Cause

Any failure to fetch a kept version counted as its collection.

## Fix

Only a missing blob does. Any other failure of a read is `EIO`, and moves nothing. A write that cannot be checked against the kept version is refused, with `ESTALE`.

## Cost

A key that may not list the bucket can get 403 for a collected blob, and then gets `EIO`.

## Pieces of large files

A piece of a replaced file that could not be fetched still gave `ESTALE`. Now only `blob.ErrPieceGone` does (`TestAFailedPieceOfAReplacedFileIsNotTakenForACollection`).
That error does not wrap `fs.ErrNotExist`, since a user of `Client.FS` would take it for a missing file.

## Test

`TestAFailureOfTheStoreIsNotTakenForACollection` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
