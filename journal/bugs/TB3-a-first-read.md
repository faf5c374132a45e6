# TB3: a first read gave a newer version, cut to the older size

## Who found it

Independent testing of mounts on several cells and buckets, on 5b613b91.

## How it showed

`tarfile` packed contents that a file never had, after another mount had rewritten it between the open and the read.

## Cause

A read past the end asks for the size first, which marked the handle as having read everything. The same read's request for pages then passed for a second pass.

## Fix

A handle has finished only once a read may have been answered.

## Cost

None.

## Test

`TestAFirstReadBeyondTheEndKeepsItsVersion` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
