# A hold on a directory left its files free

## How it showed

`hold CASE DIR` outside a vault warned and exited 0, and the files could still be removed. `retain` did the same, and on a vault's directory said only `INVALID`.

## Cause

The rules lock one inode, and the commands sent what they were given.

## Fix

Both refuse unless they are given `-r` or `--directory-only`. Making `-r` the default was not chosen, since a compliance retention cannot be taken back.
They walk to the first file that would stay free, so an empty directory passes, and for `hold` one that has only vaults.

## Test

`TestALockOnADirectoryThatLeavesFilesFreeIsRefused` and `TestOnlyAHoldOnADirectoryCoversVaults` in `cmd/ledgerline`.
