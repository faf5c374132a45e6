# J25: a fast fill outran the line of numbers

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** Only in a test of the monitors: a cell that had just leapt ordered more than 262,144 writes a second, and so drew numbers that the next leap would draw again.

**Cause.** Nothing kept a cell below the line but its speed.

**Fix.** In a cell that has leapt, a leader holds its next round back while it has drawn more than the line has risen since its election. A purge counts as all that it may draw.

**Cost.** Such a cell averages at most 262,144 writes a second over each leader's time.

**Test.** `monitor.TestACellThatHasLeaptStaysBelowTheLine`.

## Attacked

Only by reading. Nothing was found.
