# SA8: A small PUT was named and locked before its blob was confirmed

**Found** by independent testing of S3, the audit log and receipts on fdd81a9d. While a copy took the store's address, a PUT failed with 503 and yet left a locked object whose blob the store lacked.

**Cause.** The rename left together with the save, before `Store.Confirm`.

**Fix.** The rename follows `Store.Save`. A part of an upload is saved in the same way, under a spare name, before it gets its number.

**Cost.** A small PUT takes three turns of voted writes where it took two, and a part takes three and a trace. Neither was measured.

**Test.** `TestAWriteWhoseBlobIsLeftBehindReplacesNothing` and `TestAPartWhoseBlobIsLeftBehindReplacesNothing` in internal/front/s3.
