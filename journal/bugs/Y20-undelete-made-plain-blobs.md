# Y20: `undelete` made blobs of plain text in a bucket

## How it showed

Independent testing of the trash on 5b613b91 found it. After a folder store had been moved into a bucket, a file that came back could be read with the bucket's keys alone.

## Cause

`Duplicate` took the old blob's key, and a folder's blobs have none.

## Fix

Such a blob is read, checked and stored anew, with a key.

## Cost

Its contents pass through the client.

## Test

`TestADuplicateOfAPlainBlobIsEncryptedInABucket` in `blob`, which fails without the fix.

## Attacked

On rules 7 its script finds the blob that `undelete` made encrypted.
