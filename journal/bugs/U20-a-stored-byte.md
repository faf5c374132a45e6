# U20: growing a mapped file lost the last byte of a record

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

One process grew a file by `ftruncate` and wrote to the new end of its mapping. Up to one record in eight was saved with a zero for its last byte, with no error.

## Cause

The mount raised the kernel's size by storing the file's last byte in its cache. After a truncation that ran on beside the program, and put the old byte over the new one.

## Fix

The mount stores nothing any more (`size.go`). It has the kernel ask for the size, and looks whether the answer was taken. A truncation needs nothing, since its reply has the size.
The kernel takes no size during a write that extends the file, so after a change it is given under the inode's lock. [The design](../what-a-view-was-shown.md) has the options.

## Cost

A look through `/proc` and a thread for each size that is given. If the mount is detached or covered and the caller is hidden too, an open goes to a new view, and a lock on a file that has grown gives `ESTALE`.

## Test

`TestGrowingAMappedFileUndoesNoWriteToItsNewEnd` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two.
