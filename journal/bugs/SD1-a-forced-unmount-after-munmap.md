# SD1: `umount -f` drops a finished mapping's writes

## Who found it

Independent testing of the fix of TK1.

## How it showed

With the unmount as the very next call after `munmap`, 12 of 20 files kept their zeros. That fix brought it.

## Cause

The abort drops Linux's release of the file, so the mount takes it for open, and saves no open file.

## Fix

None. To release a handle whose process has let go of the file would lock half a file whose writer has just died of the abort. TK1 was worse, so its fix stays.

## Test

The known script `SD1-a-forced-unmount-drops-a-finished-mapping`.
