# FL3a: a slow search left its siblings with a dead cell

**Found by** repeating the tests of 68d39290 on crowded cores. `TestACrowdReachesAVolumeWhileTheFirstCellIsDown` failed in one run of two under the race detector.

**How it showed.** With the first cell down, a client waited 30 s and got `NO_MAJORITY` for a volume in a sound cell.

**Cause.** One client of a process searches for all. Its turn ends after 2 s, found or not. A sibling that then had no hint asked only the first cell. That this is what the run met was read in the code, and not traced.

**Fix.** Such a sibling waits for the hint for up to three quarters of its patience, while its own request to the first cell stands. It sends nothing more, so an outage still puts no crowd on the other cells.

**Test.** `client.TestASiblingsSlowSearchStillServesTheOthers`.
