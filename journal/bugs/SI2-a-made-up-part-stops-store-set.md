# SI2: a made-up part stopped `store set`

**Found** by independent testing of S3 on 9e2de7bb. A user of a mount made two symlinks that passed for a part, and `store set` refused a whole copy of the store.

**Cause.** The inspection demanded a part as it does a file's blob, though making one up takes no certificate.

**Fix.** A part that the former store lacks too is accepted with a warning, as a blob of the trash is. Without a former store to compare, a made-up part cannot be told from a lost one, and is still refused.

**Cost.** None.

**Test.** `TestANewStoreMayLackOnlyAPartThatTheFormerLacksToo` in blob.
