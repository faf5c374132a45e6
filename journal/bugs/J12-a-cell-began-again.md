# J12: a cell began again, empty and healthy

Found by a reading of this journal ([R6](R6-a-cell-was-founded-again.md), "Cost"), and shown by independent testing on 5b613b91.

## How it showed

Every machine lost its folder with its data, and was set up anew from the deployment's folder. The cell was healthy, and told its old client that a held file did not exist.

## Cause

A missing note stood for a new cell, and the deployment's folder never learned of the note. Also, nothing kept a write from being confirmed before any note was written.

## Fix

A cell begins only on [a permit](../permits-to-begin.md). Wardens use theirs up, the administrator's commands take it out of the deployment's folder, and any other copy expires after a day.
Without one the monitors wait, say so, and name `ledgerline begin`. A cell's first round waits until most monitors' wardens have written the note.

## Cost

A first start more than a day after `deploy`, or from folders that an earlier release wrote, needs `ledgerline begin`. So does beginning again, for which it was enough to remove the notes.
Until the deployment's folder has the note, each command with its `client.toml` also asks for the status, twice, and waits up to 2 s for each.

## What remains

Within that day, all monitors' machines can be set up anew from a copy that no command has touched. They then hold the bytes of a first start, at a time when that is allowed.

## Test

`TestACellWhoseMachinesHaveLostEverythingWaitsForAnOperatorsWord`, `warden.TestACellBeginsOnlyOnASoundPermitThatWasNeverUsed` and `monitor.TestACellHasNoRoundUntilMostWardensHaveNotedItsBeginning`.

## Attacked

An expired permit and `begin` beside running wardens, `admit` without a permit, all wardens killed at eight moments of a first start, an added cell that then lost everything, and `up` in moved, copied and imported folders, also of 5b613b91.
No cell began twice. This found [RF1](RF1-roots-notes.md) and [RF4](RF4-begin-and-an-imported-cell.md).
