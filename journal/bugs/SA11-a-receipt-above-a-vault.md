# SA11: A receipt above a vault had no retentions, and no warning

**Found** by independent testing of S3, the audit log and receipts on fdd81a9d. `put --receipt` at a path above a vault neither waited nor warned.

**Cause.** It asked only for the vault of that path.

**Fix.** It asks for the vault of each directory that has a file without a retention.

**Cost.** One read for each such directory.

**Test.** `TestAReceiptProvesADeposit` in test.
