# SI1: `trash drop` left the parts of an ended upload

**Found** by independent testing of S3 on 9e2de7bb. In a large store, `trash drop` and `collect` removed an object that had come in parts, and left the parts until the next sweep.

**Cause.** `trash drop` told the collector only of files' locators, and dropped the record of the symlink that led to a part.

**Fix.** It tells it of parts too, by `blob.LocatorOf`. A part that was replaced still waits for a sweep if its record leaves the trash before its upload ends.

**Cost.** None.

**Test.** `TestAnEndedPartNeedsNoSweep` in blob. It does not run the command, which works from the trash only in a store of 10,000 blobs.
