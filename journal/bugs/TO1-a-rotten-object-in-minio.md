# TO1 and TO2: one rotten object in MinIO stopped `put`, `collect` and a repair

**Found by** independent testing of 68d39290.

**How it showed.** MinIO answers 503 for an object whose sum is wrong. A repeated `put` did not deposit it again, and one rotten part of a mark failed `collect`. With a user's keys it passed for an outage.

**Cause.** No error said that a failure was the object's own, and the store's own notes were read without a witness. Keys that may not list had no witness at all.

**Fix.** `ErrUnreadable` says so, and `put`, the marks and the lists of dead blobs take it for damage. The last blob that was stored serves as a witness, and else the files in the same directory.

**Cost.** A user's only file in a directory still has no witness.

**Test.** `TestOneRottenObjectIsNoOutageToKeysThatCannotList` and `TestARottenMarkSparesEveryBlob`.
