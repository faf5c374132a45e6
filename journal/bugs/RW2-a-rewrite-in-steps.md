# RW2: a rewrite in several saves counted only its first

## Who found it

Independent testing of the fixes to the mount's descriptors, on 87616ea3.

## How it showed

A rewrite had an `fsync` halfway. Its second half was overwritten with no error, where it had the old bytes or the old file was all holes. An unrelated lock gave a reader parts of both versions.

## Cause

A list of writes left out what was added at the end, since the size shows that. It does not to one who last saw a longer file.

## Fix

Such bytes are listed under the save that last replaced or shortened the file. Neighbours of one save are joined, so a log's list does not grow.

Counting a rewrite as writing every offset was rejected on paper: writers of separate parts of a new file would conflict.

## Cost

None to speak of.

## What remains

A rewrite in several saves that leaves holes counts as a change in place for [RJ6](RJ6-a-lock-beside-a-mapping.md).

## Test

`TestARewriteInStepsIsOneRewrite` and a case of `TestASavedWriteOfTheSameBytesIsNotOverwritten` in `internal/tools/mount`, seen to fail without the fix.
