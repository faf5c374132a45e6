# RK3: a copy outlived a time under the last release

**Found by** independent testing of the fixes to recovery, import and wardens.

**How it showed.** An upgraded cell was copied, went back to 0.5.0, and confirmed a write. With the copy put back and the monitors' logs lost, `recover` said that nothing was lost.

**Cause.** The fix of [RD3](RD3-an-original-keeps-its-mark.md) believed a mark for any copy of its folder, and 0.5.0 raises no mark.

**Fix.** A mark that is older than the folder's note of its instance can show a loss, but not that there is none. That outlasts restarts, until the mark rises.

**Cost.** After a folder is copied, `recover` needs `--accept-loss` until its gateway has confirmed a write, and `admit` until its monitor has caught up.

**Test.** `TestRecoverAsksWhenCopiesWerePutBackAfterTheLastMark`, `highwater.TestTheMarkOfAFolderThatWasPutBackMayBeLowUntilItRises`.

**What remains.** If 0.5.0 ran on the copy and the original comes back, or a file system's snapshot undoes its time, nothing that `recover` reads has changed. That ends with the switch to rules 7.

## Ended in 0.7.0

By [dropping the old releases](../dropping-old-releases.md). What stayed took a return to 0.5.0, which a cell of rules 7 cannot make. `recover` refuses the folders of any older cell, so it gives no report on them at all.
`TestACellOfRules5ComesForwardByWayOfTheLastRelease` and `TestABackupOfRules6IsImported` show the refusals, and replace the script.
