# Y20: a folder's blobs lay in a bucket as plain text

## How it showed

Independent testing of the trash on 5b613b91 found it. After a folder store had been moved into a bucket, its files could be read with the bucket's keys alone, and so could those that `undelete` brought back.

## Cause

A folder's blobs have no key. `store set` did not look at that, and `Duplicate` took the old blob's key.

## Fix

`store set` refuses a bucket that holds the plain blob of a file or of the trash, if the store has been a folder, unless it is given `--unencrypted`. With `--incomplete` it looks only at the tree.
It cannot encrypt them: the key is part of the locator, which a locked file or a record of the trash cannot change.
`Duplicate` reads such a blob, checks it and stores it anew, with a key.

## Cost

A script that moves a folder into a bucket needs the flag. What `undelete` brings back from a plain blob passes through the client.

## Test

`TestAFoldersPlainBlobsAreRefusedInABucket` and `TestADuplicateOfAPlainBlobIsEncryptedInABucket` in `blob`.

## Attacked

The change was only read. A plain blob that only a backup names is not checked, which was not tried. The changed test only gained the flag that the move now needs.
