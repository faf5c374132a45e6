# TC1 and TC4: `du` and a manifest missed a file that took a removed name

**Found by** independent testing of 68d39290. The project's own checker met it first.

**How it showed.** During `du`, an empty directory was removed and an older file took its name. `du` succeeded without that file, and so did `verify --manifest`.

**Cause.** What had been met at a path stood for its successor, unless it was still in the tree. That is right for a file that is saved by a rename, and wrong for one that was there all along.

**Fix.** The walk tells of every successor that is not proved to be new, and `du` counts it. `verify` counts every file that it reads. A manifest leaves the path of a directory to a later file. If a file had the path, the run fails, unless the atime says that the successor was made meanwhile.

**Cost.** `du` may count both versions of a file that is saved meanwhile. No read gives a cell's latest number, so the manifest's exception is a guess. An older file whose atime is set during the run, and which then replaces a listed one, leaves that one's line.

**Test.** `TestAFileThatTakesARemovedNameIsCounted` and `TestASaveByRenameFailsNoManifest`.
