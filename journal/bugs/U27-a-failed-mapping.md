# U27: a failed mapping dropped others' writes

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

After one conflict, each page that the mapping dirtied cost the unsaved lines of appenders who had opened the file afresh.

## Cause

Any page that was refused dropped the draft.

## Fix

A page that is refused for an old failure fails only the handles whose mappings it may be from. One that finds no room drops the draft only if that has some of their writes.

## Cost

None.

## What remains

Linux sends all of an inode's pages through the handle that was mapped last. If that is a sound one, the failed mapping's later writes are taken for its own, as before.

## Test

`TestAFailedMappingDropsNobodyElsesWrites` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two.
