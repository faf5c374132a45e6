# J65: the quotas do not fit a small executor (open for retry records)

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** On a9c50f9f, with `--executor-memory 256MiB`, 980,000 handles with leases made `btree` hold 342 MiB and `isam` 433 MiB. A hundred users' retry records made `lsm`, `btree` and `isam` hold 445 to 483 MiB.
No executor ran out of memory, since its hard limit is three times its memory and 1 GiB. All the tables at their limits at once were not tried, nor was `pagelog`. By the variants' own figures, of 0.9 to 2.2 GB, they could pass that limit of 1.75 GiB.

**Cause.** The quotas are constants of the voted rules, and the live tables stay in memory.

**Fix.** An executor has memory for one session, handle or lease for each KiB. The host counts them in its store, as often as the changes since could have brought it an eighth over that, and says in its status when there are too many.
While two variants say so, gateways refuse new ones as `OVERLOADED`, as they do for full disks. From 3.3 GiB on nothing is counted.

| Rejected by argument | Why |
|---|---|
| Quotas that follow a voted setting | New rules in four variants, and somebody to keep the setting. |
| Going by the executors' heaps | One user's large writes would then have everybody's opens refused. |
| A higher least memory | Small cells would not start. |

**Cost.** A cell with executors of 256 MiB holds about 260,000 in all, and with 2 GiB two million. `Status.short_of_memory` and the cause 7 are new. A gateway of 0.7.0 refuses nothing.

**What is open.** Retry records. To refuse them is to refuse every write in a session, and it is by such writes that clients give the earlier ones up.

**Test.** `TestHandlesWithinTheQuotasFitTheSmallestExecutor` and `checkpoint.TestAnExecutorSaysWhileItHasTooManyHoldings`. `TestRetryRecordsWithinTheQuotaFitTheSmallestExecutor` is expected to fail.
