# RD5: an import mended both names of a forward

**Found by** independent testing of the fixes to recovery.

**How it showed.** A user gave her volume's forward a second top-level name that led nowhere. After a restore, the volume's retained file was `NOT_FOUND`.

**Cause.** The import freed the second name by changing the text that both shared.

**Fix.** The name to be mended gets a forward of its own. The shared one's link is renamed to `NAME.cell-N-…`, like any rival, so no count of links or pins changes.

**Cost.** A forward of a free name stays in the root.

**Test.** `backup.TestToMendOneNameOfAForwardChangesNoOther`.
