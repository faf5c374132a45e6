# TD4: a rename over a directory made a live one look empty

## Who found it

Independent testing of the mount, after the fix of [U4](U4-a-live-directory-looked-empty.md).

## How it showed

Another mount rotated a directory while this one renamed over it. The rotated one then listed as empty here, and its files gave `ENOENT`.

## Cause

The cell replaced whatever had the name, and Linux marked as dead the directory that it had looked up.

## Fix

The rename names that directory in `IfTarget`. A mismatch gives `ESTALE`, after which Linux looks again.

## Cost

Rules before 7 refuse the field. The mount then reads the target, answers `ENOTEMPTY` itself, and renames without the guard. So there an empty directory that is rotated just then can still look dead.
A top-level directory of another cell than the source's is not guarded.

## Test

`TestARenameOverARotatedDirectoryLeavesThatAlive`.

## Attacked

The change was read, and its script passes with and without the trigger. No other case was tried.
