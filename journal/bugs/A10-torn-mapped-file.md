# A10: `put` deposited a torn file that was being written through a mapping

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. It exited 0 with the start of one version and the end of another.

## Cause

It went by size and times, which Linux renews only when a clean page is first written.

## Fix

`put` reads the file a second time, and demands the same digest. Writing dirty pages back first would cost less, but does nothing on tmpfs. The comparison with an earlier copy now checks for a change too.

## Cost

Each deposited file is read and hashed twice. 512 MiB took 1.5 and 2.0 s, against 0.5 and 1.7 s, on a busy machine.

## Test

In `client/archive`, and failing without the fix: `TestAFileThatChangesThroughAMappingIsNotDeposited`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. No other case was tried.
