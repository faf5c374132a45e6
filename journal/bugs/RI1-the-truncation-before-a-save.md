# RI1: `undelete FILE` emptied a file that a shell had overwritten

## How it showed

Independent testing of the redesigned `undelete` found it. On rules 7, `echo bad > f; undelete f` exited 0 and left the file empty. No repeat reached the good contents.

## Cause

A shell closes a copy of the descriptor before it writes, so the mount saves the truncation by itself. Rules 7 record the overwriting of that empty state, and it was the last record.

## Fix

Without a time, the filling of an empty file is passed over if the name has an earlier file's record. It counts if the live file is that earlier one again, with its mtime, so that a second run undoes the first.

## Cost

A file that was emptied on purpose and filled later needs `--since` to be empty again. A limit on the time between the two was rejected, since a slow command's redirection has none. A writing of several saves also needs `--since`: it looks like a writing and an append.

## Test

In `client/archive`, and failing without the fix: `TestTheTruncationThatBeginsAWritingIsNoFormerContents`.
