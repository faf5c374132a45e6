# A19: `put` and `get` dropped the attributes of symlinks and FIFOs

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. Root's copies lacked `trusted.*` and `security.*` attributes, and a FIFO its setgid bit, with exit 0.

## Cause

Those types had a path of their own, which handled no extended attributes. `undelete` shared it.

## Fix

Every type gets its attributes by the same code, through a descriptor that follows no link.

## Cost

Such entries need `/proc`.

## Test

In `client/archive`, and failing without the fix: `TestSymlinksAndFIFOsKeepTheirAttributes`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. A tree with linked files, symlinks, FIFOs and a device was put, fetched and undeleted, and fetched onto a mount.
