# TC5: a second log with `--restore` could not be installed

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** After step 3 was repeated, `recover install` failed on a machine that had taken the first log.

**Cause.** It knew that a folder was back only by a name with that recovery's time.

**Fix.** It notes the folder in `NODE.restored-from` before it moves it.

**Cost.** One small file.

**Test.** `recovery.TestARestoreCanBeInstalledAgainFromALaterLog`.

## Attacked

Step 3 was repeated with other choices, which found [RD4](RD4-left-out-and-then-restored.md).
