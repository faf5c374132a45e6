# TI4, TI7: a recount corrected only one figure

## How it showed

Independent testing of the operator's tools on a8b21141 found both. The root kept the bytes of a volume that had been uncounted, and a recount beside writers left a stale count of files.

## Cause

The step that follows a copy of the cell compared only the volume's bytes, and wrote back its count of files as it had read it.

## Fix

It compares and corrects both figures, and then the root's, by the routine that a migration uses.

## Cost

A recount beside writers who never pause fails more often. A root with no limit is corrected once, and can miss the writes of one round trip.

## Test

`TestARecountTakesAnUncountedVolumesBytesFromTheRoot` and `TestARecountsSurveyCorrectsTheFilesToo` in `cmd/ledgerline`.

## Attacked

Volumes with a limit of only files or only bytes were recounted, and so was a full root. The figures were right. No writers ran beside that.
