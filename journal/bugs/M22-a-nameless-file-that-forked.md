# M22: a file with no name had different contents on each machine

## How it showed

Two mounts had a file open, and its name was removed. Six locked and synced increments then counted to 3.

## Cause

The mount saved nothing once the link count was 0, although other machines may have handles.

## Fix

`fsync` and an unlock save such a file. Only a `close` still does not, since no `open` can follow it.

## Cost

A nameless temporary file that is synced now goes to the store, and that can fail.

## Test

`TestAFileWithNoNameIsOneFileOnEveryMount` in `internal/tools/mount`. It fails without the fix.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.
