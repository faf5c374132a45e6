# SA3: A directory's hold was not shown for what it held

**Found** by independent testing of S3, the audit log and receipts on fdd81a9d. S3 said `OFF` for an object in a held vault, and its receipt had no hold.

**Cause.** Both read only the file's own holds, and `evidence` printed none.

**Fix.** S3 asks for the holds above, as `stat` does. A receipt proves each directory above its path, and shows those with holds. No release has receipts, so the format keeps its number, and the saved one was made again.

**Cost.** In a vault, a GET or HEAD takes a few more reads, and one for each directory above. Beneath the top of another bucket with Object Lock it takes one more. A receipt has a line for each directory above.

**Test.** `testInheritedHold` in internal/front/s3, and `TestAReceiptProvesADeposit` in test.
