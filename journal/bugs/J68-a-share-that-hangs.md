# J68: a folder store on a share that hangs

## Who found it

It was suspected from the code.

## How it showed

Calls on a folder whose FUSE server had stopped answering waited as long as it did.

## Cause

Only buckets had a time limit.

## Fix

On NFS, SMB, Ceph, 9P and FUSE, the calls that open the store, and read, save, copy and list contents, run aside (`blob/networkshare.go`). A limit on the call itself would fail the `fsync` of a large file on a slow disk.
So a call that takes a second has a `statfs` sent, and is given up if that has no answer for 30 s. Further calls then fail at once until it has, so few threads are left behind.

## Cost

A goroutine for each call and a copy of each read, on those file systems only.

## What remains

A repair and the truncation that ends a stream still wait, since either could do harm if it ended late, but only if the hang begins just then. So does any call on a server that hangs but answers `statfs`. Only FUSE was tried.

## Test

`TestCallsOnAShareThatHangsEndAndWorkAgainLater` in `blob`. It fails without the fix.

## Attacked

The change was only read, for calls that end late. Nothing was found.
