# SM1: a stranger's read let a write-only descriptor overwrite a save

## Who found it

Independent testing of the fix of [RW1](RW1-what-frees-a-descriptor.md) saw it once. It repeated at the first try on two real mounts of a9c50f9f.

## How it showed

A child wrote through an inherited descriptor, and ended. Another mount saved a byte. After an unrelated `cat f 3>>f`, the descriptor overwrote that byte with no error.

## Cause

A reader counted as holding the descriptor if it had any write-only descriptor of the file.

## Fix

It must also have opened that one, or else the file must be open write-only just once.

## Cost

One read of `/proc` for each write-only open. Beside another such descriptor, the reads of a process that has only inherited one count once it has written or synced through it. So it may get one needless `ESTALE`.

## Test

`TestAStrangersOwnDescriptorFreesNoOther` in `internal/tools/mount`, seen to fail without the fix. `TestItsOpenersReadFreesADescriptorBesideOthersThatOnlyWrite` guards the other side.
