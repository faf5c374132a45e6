# K30a: after an import or a recovery, an old cursor skipped events

**How it showed.** A reader had read one event past a backup. After the import five files were made, and it went on at the second, with no error.

**Cause.** The feed went on from the backup's sequence, and so gave out again the sequences of the lost rounds.

**Fix.** An import, and a recovery under rules 5, write the raised base into the globals as the *leap* (§20). A feed with a lower number is stale: its events can still be read, it gets no more,
and a cursor at or past its end is `CURSOR_EXPIRED`. `Watch` replaces it with a feed whose cursors lie above all earlier ones. Ending the feeds instead would lose the events that the backup holds.

**Cost.** A change of the rules, and one more number in the globals. After every import, and a recovery that may have lost something ([K30c](K30c-a-recovery-that-stopped-every-feed.md)), a directory's changes are not recorded until its reader watches it again. A recovery under rules 4 still has the bug.

**Test.** `spec/cases/20-leap.txt`, a leap in every random run, and `backup.TestAnImportMakesEveryFeedStale`.
