# M32: `syncfs` succeeds and saves no open file

This bug is open, because Linux does not tell the mount of the call.

## How it showed

After a `write` and a `syncfs`, another mount reads the old contents.

## Cause

Linux sends `FUSE_SYNCFS` only to virtiofs and to `fuseblk` mounts, which need a block device. For any other FUSE mount it writes back dirty pages and returns 0.

## What was tried

With go-fuse's trace on, Linux 7.3 (protocol 7.46) sent no request at all between the start and the end of a `syncfs` on a file with unsaved writes. So the mount can
neither save nor make the call fail. A later protocol has a flag, `FUSE_HAS_SYNCFS`, by which root's mount can ask for the request. This kernel does not offer it,
and asking for it all the same (bit 43) changed nothing. go-fuse 2.12.1 also has no way to hand that request to a file system, which rules out `fuseblk` too.

Saving at every `write` would leave nothing for `syncfs` to do. But each write would store the whole file, others would see files half written, and a default
retention would seal a file at its first write.

## Fix

None. The document now says that `sync` and `syncfs` save nothing. Once the kernel and go-fuse pass the request on, it should call `commit` for each node with a draft.

## Cost

None.

## Test

`TestSyncfsSavesOpenFiles` in `internal/tools/mount`, with the build tag `known`, fails.

## Attacked

By reading, go-fuse 2.12.1 knows the request's number and name, and has no handler for it. That the kernel sends nothing was not traced again.
It is shown that no fix exists with this kernel and library, short of saving at every write. A `fuseblk` mount with a changed library was not tried.
