# SA12: S3 gave the metadata of former contents

**Found** by independent testing of S3, the audit log and receipts on fdd81a9d. After a change through the mount, rclone took its stale copy for equal.

**Cause.** The sums were dropped with the contents, and the headers, where rclone keeps a time and a sum, were not.

**Fix.** Headers hold only for the contents that they were written with. Tags stay. The model says the same.

**Cost.** Such a file loses its content type too.

**Test.** `testStaleMetadata` in internal/front/s3.
