# SA7: A repeated PUT over a damaged blob was confirmed and dropped

**Found** by independent testing of S3, the audit log and receipts on fdd81a9d. The owner of a damaged locked object sent it again, got 200, and still could not read it.

**Cause.** A repeat compared only metadata.

**Fix.** A repeat reads the old blob, and repairs it from the new one (`Store.Mend`). If it cannot, it fails with 500, and a completion keeps its parts.

**Cost.** A repeat reads the object once, which the audit log records as an open.

**Test.** `testRepeatMends` in internal/front/s3.
