# TC4: a folder that was set aside and left out was deleted

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** The warden deleted `e1.aside-1` seconds after a recovery `--without` it.

**Cause.** `Install` moved only folders that were in use.

**Fix.** It renames such a folder to `NODE.before-recovery-TIME.aside-N`, which no warden touches.

**Cost.** None.

**Test.** `recovery.TestAFolderThatIsLeftOutGoesWhereNoWardenDeletesIt`.

## Attacked

A later log could not restore the renamed folder ([RD4](RD4-left-out-and-then-restored.md)).
