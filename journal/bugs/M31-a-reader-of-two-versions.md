# M31: an open reader got parts of two versions

## How it showed

A reader stayed open while another mount rewrote the file. After a `stat` or another `open` on its machine, the rest of what it read was the newer version's.

## Cause

All of a file's descriptors shared one scratch copy and one set of the kernel's pages, and both moved on.

## Fix

A descriptor that only reads goes past the kernel's pages (`FOPEN_DIRECT_IO`), so the mount sees whose read it is. When another client's save outdates the scratch copy,
each reader that has begun keeps the old one (`reader.go`). It moves on in four cases: the newer version begins with all of its own, as for `tail -f`; it has read to
the end and goes back to the start; the file is written on its machine, which POSIX says it must see; or a lock is taken there, which promises fresh contents to any process that works for the holder.

## Cost

Each `read` of such a descriptor is a request to the mount, with no read-ahead, so small reads are slower. That was not measured. An old version takes room in `$TMPDIR` until its reader closes.
A reader at the end of a file that has grown elsewhere has both versions compared.

## What remains

M31a: mappings, and descriptors that may also write, still share the kernel's pages, of which an inode has one set. A second kernel inode for each version would
part them, but the machine's writers would then no longer see each other's mapped pages. `TestADescriptorThatMayWriteReadsOneVersion`, with the build tag `known`, shows it.
Before Linux 6.6 such a descriptor could not be mapped shared, so there the fix is off.

## Test

`reader_test.go` in `internal/tools/mount`.

## Attacked

A second reader ran a program and a script from the mount, loaded a library, mapped a read-only descriptor shared and private, and used `sendfile` on 20 MB. All worked, and a reader saw a mapped write of its own machine at once.
Each `read` is now a request: 100,000 reads of one byte and a shell's `read` loop took 7 s on busy cores. By reading, a descriptor keeps at most one old copy, in `$TMPDIR` and not in memory.

## Replaced

This fix left out `sendfile`, `copy_file_range` and `SEEK_END`. [One kernel inode for each version](../an-inode-for-each-version.md) replaced it, and closed M31a.
