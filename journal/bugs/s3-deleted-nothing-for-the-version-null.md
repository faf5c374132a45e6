# S3 confirmed the deletion of a listed version, and deleted nothing

**Found by** independent testing of the connectors on fdd81a9d.

**How it showed.** In a bucket with Object Lock, a directory's key is listed with the version `null`. Its deletion by that version succeeded, the key stayed, and the bucket could not be emptied.

**Cause.** The lookup compared `null` with the object's empty version, and a missing version counts as deleted.

**Fix.** The lookup names a version as the listing does.

**Test.** `s3.TestWhatTheModelLeavesOut`, by `testNullVersion`.
