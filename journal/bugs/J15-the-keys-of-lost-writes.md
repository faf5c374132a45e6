# J15. In a bucket, the contents of writes that a rollback has lost cannot be read

Found by an independent reading of the manual and the journal of 5b613b91.

## How it showed

On SeaweedFS, a file was saved and all the cell's disks were rolled back. `collect` spared the blob, which was cipher text. With the later disks put back, `get` gave the file.

## Cause

A blob's key is only in its locator, which the rollback took.

## Fix

None, since it is no loss of its own. The write is lost when every copy of the cell's record of it is. The blob is spared for whoever still has that record, on later disks or in a backup, and they have the key.

A key that could be had from the bucket would let its users read each other's files. One that is wrapped for an administrator would be a new way to salvage, which gives contents without names, and would make all blobs readable with one secret.
