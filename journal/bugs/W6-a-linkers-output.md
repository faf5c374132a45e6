# W6: a linker's output was only zeros

## Who found it

Independent testing with real programs on 5b613b91.

## How it showed

A program closed a new file, filled it through a mapping, unmapped it and renamed it. Another mount read zeros under the final name. With a full store they stayed, and no call failed.

## Cause

Only the release saved those writes. Nobody waits for it, and it dropped the draft after one failure.

## Fix

A rename or a link saves them first, and fails if that does (`unattended.go`). A release keeps trying until the mount ends, which then exits with an error.
A loss is told once to the next `fsync`, rename or link of the file, and once to `syncfs`.

Linux 6.1 does not wait for the pages that a `munmap` sends, so an unlock could overtake them too. It now waits, by a truncation that the mount asks for and refuses.

## Cost

While such a file exists, each rename costs one more read. A draft that cannot be saved keeps its room in `$TMPDIR` until it is, or is removed.
Before Linux 6.18, renaming a read-write file that is still open after a close takes a quarter of a second, and each unlock of one costs a further request.

## What remains

A program that makes no call after its `munmap` cannot be made to wait, so others see the old contents until the save ends. A rename has locked the inode, so on older kernels it can only wait
for the release or for a quarter of a second with no page. A mount that is stalled for longer just then saves after the rename.

## Test

`TestANewNameShowsWhatWasMappedAfterTheClose`, `TestWhatWasMappedAfterTheCloseOutlastsAFailedSave`, `TestTheLossOfWhatWasMappedAfterTheCloseIsReported` in `internal/tools/mount`. Each fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two. Further cases found RE6.
