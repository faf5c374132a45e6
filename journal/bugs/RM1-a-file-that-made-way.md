# RM1: walks lost a file whose name another took

## Who found it

Independent testing of the fix of J34.

## How it showed

During a walk, `report` became `report.old`, and `draft` became `report`. `get` overwrote its copy of the first. `find --size`, `du` and the manifest left out the second. All exited 0.

## Cause

The walk dropped the first file since it had met its inode, and the commands dropped the second since they had met its path.

## Fix

The walk notes where a met inode turns up again (`client/walk/rivals.go`). `get` fetches an overwritten file under its new name, and `du` counts both. For `find`, a file that does not match leaves its path free. A manifest cannot take a line back, so `verify --manifest` fails.

## Cost

Each link of a chain of such renames takes `get` one of its eight returns. A log that is rotated during the first pass can fail a manifest.

## Test

`TestGetKeepsAFileThatMadeWayForAnother` and its neighbours in `client/archive/moving_test.go`.
