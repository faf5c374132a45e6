# SIZ4 and VAR1: a recount beside other writers

**Found by** independent testing of sizes and of the variants on 1270936f.

**How they showed.** A recount of the root failed when another volume had a million changes during its walk, and the root then refused every new file. And a user who kept touching a file with 20,000 links kept any `quota set` from ending.

**Cause.** The count read its feed until a reply lacked `more`, which another's writes or any job in the cell can put off for good. It had no way to count an account that never rests, and declared that full.

**Fix.** The count reads the feed only as far as it reached when the reading began, and sets no figure that the feed has outdated. If writers outrun it, the figures stay, and the copy of the cell that a recount makes anyway gives the count.
That is of one checkpoint. With `Relative`, rules 9 add the difference in one write, so the writes since then stay counted. The copy also shows a link outside the volume that moves have hidden from the walk.

Reading the feed beside the walk was the other option. It must remember what has changed in directories that it has yet to list, and would still fail for a volume's own writers.

**Cost.** A first count that writers outrun needs room in `$TMPDIR` for the cell.

**Tests.** In `cmd/ledgerline`: `TestTheRootIsCountedBesideAVolumeThatNeverRests`, `TestACountDoesNotWaitForAnothersJob`, `TestAWalkThatWritersOutrunLeavesTheFiguresAndAnothersFeed`, `TestASurveysCorrectionKeepsTheWritesBesideIt` and `TestAVolumeIsFullIfOnlyASurveyFindsItsLinkOutside`.
