# RW1 and RW3 to RW6: the wrong things freed a descriptor to overwrite a save

## Who found it

Independent testing of the fixes to the mount's descriptors, on 87616ea3.

## How it showed

Another mount's saved bytes were overwritten with no error:

- RW1: after the `fsync` of a descriptor that still read its old version.
- RW4: after anybody's read, if the last writer of a write-only descriptor had ended.
- RW5: after the `fsync` of a write-only descriptor whose process had read the old bytes.
- RW6: by a user who may not read the file, if a rewrite had kept its size and mtime.

RW3 was the reverse. `ESTALE` outlasted an `fsync` after an append, and a process's reads beside an idle reader.
RW1, RW6 and the first case of RW3 were not in 0.5.0.

## Cause

Since [TH9](TH9-what-a-descriptor-has-not-seen.md), bytes are marked as unseen by a reckoning, and not when the view moves on. An `fsync` cleared whatever happened to be marked.
A write-only handle had no record of its process's reads, heard only of those in its own view, and took an ended thread for a hidden one. Hidden contents were compared by size and mtime.

## Fix

An `fsync` frees nothing while the view keeps a version, and otherwise reckons first. A write-only handle records its process's reads in any view. If its last user has ended, a process counts if it has a write-only descriptor of the file.
A new version with hidden contents counts as a rewrite, unless the mode has changed and the size and mtime have not.

## Cost

A look in `/proc` for each read beside a write-only descriptor. If a file that the user may not read is renamed or linked, `ftruncate` through an earlier descriptor gives `ESTALE`.

## What remains

By reading: a rewrite of hidden contents still goes unnoticed if it keeps the size and mtime, and the mode or the right to read changes too.

## Test

`TestASyncFreesOnlyADescriptorThatHasMovedOn`, `TestADescriptorThatOnlyWritesGoesByTheReadsOfItsProcess` and `TestAHiddenRewriteOfTheSameSizeAndTimeIsNotCutOff` in `internal/tools/mount`, each seen to fail without the fix.
