# CLI2: `ESTALE` for an append that was saved

## Who found it

Independent testing of the clients and connectors on 1270936f.

## How it showed

One descriptor's `fsync` gave `EIO`, and another machine then appended. A second descriptor's only error was `ESTALE`, though its line was in the file. A writer that repeated it had it twice.

## Cause

A draft whose save is in doubt cannot be merged. Dropping it was reported as a plain conflict. A hold gave `EPERM` in the same way.

## Fix

Whatever drops a draft that has had a save in doubt, its writers get `EIO`.

## Cost

None. If that save was not made, the appends are still dropped. The mount cannot tell, since contents do not say which saves they came from.

## Test

`TestNoWriterIsToldThatChangesWereDroppedWhichASaveInDoubtHasStored` in `internal/front/mount`.
