# RN1: `pagelog`'s manifest listed what a copy lacked

**Found by** independent testing of the fix of [J17](J17-vouching-for-a-store-that-cannot-open.md).

**How it showed.** The files of every store of a busy cell were replaced by exact copies. `pagelog` could not open its store again, and the cell stayed down until `trust`.

**Cause.** It went on writing to the files that had lost their names, and looked only at every fourth checkpoint. A manifest in between listed bytes that the copies did not have.

**Fix.** Each sync ends by checking that the file still has its name. Nothing is listed before its sync, so the last manifest stays true of the copies.

**Cost.** One `stat` for each sync, and a small read for a journal or the manifest.

**Test.** `TestNoManifestListsWhatACopyLacks`.
