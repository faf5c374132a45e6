# CON2 and CON5: the console moved at each start, and lost the focus

**Found by** a trial of the console in a browser, on 1270936f.

**How it showed.** After a restart of `up` an open page said "Unreachable" for good. A redraw also took the focus from an ejection.

**Cause.** Each start drew a new port, and each drawing replaced whole parts of the page.

**Fix.** `up` keeps the port in `console.port`, and a drawing patches only the nodes that differ ([the options](../fullness-in-the-console.md)).

**Test.** `TestTheConsoleMovesIfItsPortIsTakenOrUnreadable` in cmd/ledgerline, and `console.TestADrawingKeepsTheFocusAndTheSelection`.
