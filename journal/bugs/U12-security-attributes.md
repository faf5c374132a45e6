# U12: `ls -l` was denied on unreadable files

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

It printed "Permission denied" for each.

## Cause

The cell wants the right to read for every attribute. Linux wants none for `security.` ones.

## Fix

A shared mount asks again as the superuser. Any other answers `ENODATA` unless the name is listed.

## Cost

One more read after a denial.

## Test

`TestSecurityAttributesNeedNoRightToTheFile`.

## Attacked

The change was read, and its script passes with and without the trigger. No other case was tried.
