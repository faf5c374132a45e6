# RC1. `verify --every` went on reading the former store

Found by independent testing of the fixes to the content store.

## How it showed

The store was moved while `verify --every` ran, and the new one then lost a blob. A `verify` by hand raised the alarm. The schedule said "0 bad", and `status` was healthy again.

## Cause

The store was opened once, and only a failed read asked whether it was still the cluster's.

## Fix

A run asks that before it records progress or gives a result, and fails otherwise. That also covers a machine that still reaches a disk whose address a copy has taken. A schedule asks before each run, and opens the new store.

## Cost

One read every 2 s, and one or two for each run.

## Test

`archive.TestWhatWasReadInAFormerStoreDoesNotCount` and `archive.TestAScheduleFollowsTheStore`.
