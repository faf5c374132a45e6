# M11a. `store set` accepted a half-copied store at the address of the former

## How it showed

With a blob missing or empty, setting the store's own address succeeded. So an operator who had mounted a copy in the old disk's place was told that it was whole.

## Cause

A store with the marker and the address of the present one was not read at all.

## Fix

It is read like any other. There is no former store to compare it with, so it stays open, and files that a walk misses are not checked.

## Cost

Setting the same store again, as after a deployment has gained a cell, reads all of it. It needs `--incomplete` if a user has given a file a wrong digest.

## Test

`blob.TestAHalfCopiedStoreIsRefusedAtTheSameAddress`.

## Attacked

A third reader read the later change, and by reading found nothing.
