# J65: the quotas do not fit a small executor (open)

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** On a9c50f9f, with `--executor-memory 256MiB`, 980,000 handles with leases made `btree` hold 342 MiB and `isam` 433 MiB. A hundred users' retry records made `lsm`, `btree` and `isam` hold 445 to 483 MiB.
No executor ran out of memory, since its hard limit is three times its memory and 1 GiB. All the tables at their limits at once were not tried, nor was `pagelog`. By the variants' own figures, of 0.9 to 2.2 GB, they could pass that limit of 1.75 GiB.

**Cause.** The quotas are constants of the voted rules, and the live tables stay in memory.

**Why it is open.** Quotas that follow the memory need a voted setting, and so new rules. A higher least memory would keep small cells from starting.

**Test.** `TestHandlesWithinTheQuotasFitTheSmallestExecutor`, which is expected to fail.
