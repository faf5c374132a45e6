# S3: one user's retry records took the executors' memory

**How it showed.** With 128 MiB for each executor, 82,000 changes to a symlink with a long target made two variants run out of memory again and again.

**Cause.** The rules bounded the number of retry records in the cell, and not their bytes or any name's part.

**Fix.** [Rules 4](../specification-2.md) count them in units of 256 bytes (§10). A name has 8,192 for each share, and at most twice that by reusing slots. All users together have 750,000.

**Cost.** The change of rules, as for [P1](P1-one-burst.md). A name at its limit is answered `OVERLOADED` until it reuses a slot or its records expire.
The bound for all users is about 190 MB of replies, so many names together can still be too much for an executor of 128 MiB. That was not tried.

**Test.** The limit "retry units" in each variant's `TestConformance`; the attack `retry-records`. The first reproduction passed, with no crash and a bystander's wait of 171 ms at most.
