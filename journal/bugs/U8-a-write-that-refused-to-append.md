# U8: a write with RWF_NOAPPEND went to the end

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

Through a descriptor with `O_APPEND`, it was appended with no error.

## Cause

Linux sends the descriptor's flags, and not the call's.

## Fix

Such a write has its caller looked at, unless it is at the end. A hidden caller's gives `EOPNOTSUPP` if it lies before every end that Linux may have gone by.

## Cost

A look at `/proc` for an append whose offset is out of date.

## What remains

One that begins exactly at the end counts as an append, and so moves behind another mount's. So does a hidden caller's at a former end or beyond.

## Test

`TestAWriteThatRefusesToAppendStaysAtItsOffset` in `internal/tools/mount`. It fails without the fix.

## Attacked

The change was read, and the reproduction passes with and without its trigger.
