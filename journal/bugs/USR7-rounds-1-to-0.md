# USR7: a restored cell listed "rounds 1 to 0" as unchecked

**Found by** independent testing of an archive's daily work on 1270936f.

**How it showed.** After an import, `status` said for good that those rounds, until 1970, rested on two seats alone.

**Cause.** A late seat's rounds were to be replayed from a checkpoint before the imported one, which no copy has.

**Fix.** In an imported cell the oldest checkpoint at which a rearguard waits is the imported one.

**Test.** `control.TestALateSeatLeavesNothingUncheckedInAnImportedCell`.
