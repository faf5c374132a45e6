# RJ9: a reader on a user's mount got ESTALE after a pause

## Who found it

Independent testing of the fixes to the mount's contents, on 511f982f.

## How it showed

A small open file was removed and collected while its mount was paused, before its first read.

## Cause

Its handle ended with the session. Only a shared mount keeps small files in the lasting one ([U15](U15-a-reader-across-a-pause.md)).

## Fix

Any other mount fetches a small file at an open for reading. A reader's `fsync` of a destroyed file succeeds.

## Cost

Such an open costs the fetch, of less than 8 MiB, even if nothing is read.

## Test

A case of `TestANamelessFileOutlivesAPauseAndEndsWithItsClose` in `internal/tools/mount`, seen to fail without the fix.

## Attacked

Only by reading, which found nothing.
