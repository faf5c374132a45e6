# R9. `deploy` waited for a node that only its own output could start

## How it showed

After a run that failed between `layout.toml` and the machines' folders, or with a mistyped `host`, every later run said that a node was not ready, and wrote nothing.

## Cause

If any further move was wanted and could not be afforded, nothing at all was written.

## Fix

In that case `deploy` writes a changed host without the moves, or else completes the folders of the last layout, and says so. With neither to do, it fails as before.

## Cost

None. A run that succeeds may now have made none of the moves that it lists, and says that in its last line.

## Test

`TestDeployWritesWhatNodesWaitForWhileNoneMayMove`.

## Attacked

A second reader saw the test fail with the commit undone, and the reproduction pass. A drain still went through.
