# R3a. A vault that was made during an export was restored without its reserved name

## How it showed

The first cell was copied before the vault was made, and the vault's cell after. The import led clients to it by a forward that its owner could remove, so the path could be made to lead elsewhere.

## Cause

[The mending](R3-volumes-without-a-forward.md) looked only at names that could not be followed, gave forwards only to the first cell, and retained none.

## Fix

The import finds the top-level name above each vault. In every other cell it makes a forward or keeps the one that is there, points it at the vault's cell, and retains it for good, as `vault reserve` does.

## Cost

An import of several cells keeps the numbers of the pinned directories in memory. A vault that nobody had reserved is reserved afterwards. No format changes.

## Test

`backup.TestAVaultThatIsMadeDuringAnExportKeepsItsPath`, which was expected to fail until now, and `backup.TestAnImportReservesTheNameAboveAVaultInEveryCell`.

## Attacked

Only by reading, and nothing was found. The reproduction of R3 passes.
