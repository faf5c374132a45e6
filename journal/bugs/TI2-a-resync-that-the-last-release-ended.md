# TI2: a second upgrade gave up a sound store

**Found by** independent testing of upgrades.

**How it showed.** A cell went back to 0.5.0 during a resync, which that release then ended. At the next upgrade the store was called damaged, and rebuilt.

**Cause.** The fix of XB1 takes an empty list of missing spans for damage if `standing` says "being rebuilt". Releases 0.4.0 and 0.5.0 end a resync by emptying that list, and know nothing of `standing`.

**Fix.** An empty file, `resync.new`, stands beside every list of this release. The earlier ones draft their list under that name, so it is gone once they have written one. An empty list beside that file is damage, and one without it is their work.

**Cost.** One more empty file during a resync. A disk that both empties the list and loses that file makes half a store pass for whole until it is audited, as one that empties the list and loses `standing` already did.

**Test.** `checkpoint.TestAStoreIsWholeIfAnEarlierReleaseEndedItsResync`. `TestHalfAStoreIsNotWholeWhicheverFileIsLost` now empties a file by truncating it. It used `disk.Replace`, which is the very call with which 0.5.0 ends a resync.
