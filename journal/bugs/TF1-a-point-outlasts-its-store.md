# TF1: a resumed `verify` counted what it had read in the former store

Independent testing of the fix of RC1 found it. The store moved during a run, to a copy that lacked an early file's blob. The next run resumed, and said "0 bad".

## Cause

A checkpoint did not name its store.

## Fix

It has the store's ID and edition, and is resumed only if they are the same.

## Cost

A run that an earlier release left unfinished begins afresh.

## Test

`archive.TestAPointInAFormerStoreIsNotResumed`.

## Attacked

The change was read, and its script passed with and without the trigger.
