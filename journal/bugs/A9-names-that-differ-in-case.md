# A9: `get` onto exFAT lost one of two names that differ in case

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. It counted `Deed.txt` and `deed.txt` as copied, and one was there.

## Cause

It looked at nothing in a directory that it had made, and used a plain rename.

## Fix

A free name is taken without replacing. A name that leads to an entry of another spelling fails, also with a slash, for an empty or equal file, and for a directory.

## Cost

A few more calls for each name that exists. On such a disk, the names of a directory that existed are held in memory while it is filled.

## Test

In `client/archive`, and failing without the fix: `TestGetNamesWhatADiskTakesForAnotherName`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. No other case was tried.
