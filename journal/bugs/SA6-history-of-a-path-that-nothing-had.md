# SA6: `history` showed a file that never had the path

**Found** by independent testing of S3, the audit log and receipts on fdd81a9d. A file that was made in a renamed directory showed under that directory's former path.

**Cause.** A name was looked up in every directory that ever had the path above.

**Fix.** The time of the name must overlap the time for which its directory had the path. Where a gap hides either, the longest is assumed.

**Cost.** None.

**Test.** `TestANameCountsOnlyWhileItsDirectoryHasThePath` in internal/tools/audit.
