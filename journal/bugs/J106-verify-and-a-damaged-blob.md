# J106: does `verify` miss a damaged blob? No bug was found

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**The suspicion.** In the outside check `archive` (seed 853100), `verify` and `get` found nothing wrong after a blob was damaged. The check chose that blob by its bytes, and a killed `put` can leave an unused one with the same.
The store was not kept. The check now goes by the locator, and [held with that seed](../promise-checks.md).

**What was tried.** Blobs of six shapes, from one byte to over 8 MiB and with holes, were each damaged in seven ways: a bit at the start, the middle or the end, a byte less or more, emptied, and zeroed.
Each file had two twins with the same bytes. In all 42 cases `verify` named that file, and no other. That was in a folder store, with an in-process cell.

By reading, `blob.Store.Check` hashes the whole blob of each file that has a voted digest, in a bucket too, and keeps no verdict from one file for another.

**What that does not show.** The old run's cause stays inferred. `verify` walks names, so it does not read a blob that only the trash, a backup or a nameless open file needs.

**Test.** `archive.TestVerifyNamesEachKindOfDamageToABlobInUse`.
