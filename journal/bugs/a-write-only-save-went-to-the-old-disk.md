# A write-only file's save was confirmed on a disk that had been replaced

## Who found it

A reading of the fixes after 0.5.0, and then a script on a9c50f9f.

## How it showed

A user saved another's file of mode 0622. Between the storing of her blob and her write to the cell, a copy took the store's address, and `store set` passed. She got exit 0, and the contents were missing.

## Cause

`Confirm` took the blob's name from the cell's reply, which hides it from whoever may not read the file. It then checked no edition.

## Fix

The store remembers its last new blob for each inode, and `Confirm` checks that one.

## Cost

A few hundred bytes for each save that has yet to be confirmed, of at most 16,384.

## Test

`blob.TestNoWriteOnlySaveIsConfirmedOnADiskThatACopyHasReplaced`, which fails without the fix.
