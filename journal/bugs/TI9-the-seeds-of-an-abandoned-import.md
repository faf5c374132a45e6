# TI9: the seeds of an abandoned import became the cell's state

## How it showed

Independent testing of the operator's tools on a8b21141 found it. An operator began again with a later backup, and seeded only one machine of three anew. The cell served the earlier tree.

## Cause

Nothing said which import a seed was of.

## Fix

`import --machine` notes its backup and time in the warden's folder, and removes any other import's seeds. A warden refuses to start beside seeds with another note.

## Cost

Seeds that an earlier release left have no note, and pass in any imported cluster.

## Test

`TestAWardenRefusesTheSeedsOfAnotherImport` in `internal/daemon/warden`.

## Attacked

Both wardens with the abandoned seeds refused to start. One machine was seeded again and the other emptied, and no read lacked the later backup's file.
