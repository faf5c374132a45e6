# U15: a reader between open and read got ESTALE after a pause

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

The file was replaced and collected while its reader's mount was paused for 18 s.

## Cause

Contents are fetched at the first read, and the handle ended with the session.

## Fix

A shared mount opens its readers' files in the lasting session of [J7](J7-a-nameless-file-and-a-pause.md), and in no other. Fetching at the open was rejected, since an open for a lock or an `fstat` would cost the file.

## Cost

A reader's first lock opens the file in the other session too, which costs two more writes.

## What remains

A mount that is not shared could not always open a file again for a lock, so it fetches small files at the open: [RJ9](RJ9-a-users-reader-across-a-pause.md).

## Test

`TestANamelessFileOutlivesAPauseAndEndsWithItsClose` in `internal/tools/mount`. It fails without the fix.

## Attacked

The reproduction passes. A mount that had once lost both sessions was not covered: [RJ3](RJ3-anchors-that-were-missing.md).
