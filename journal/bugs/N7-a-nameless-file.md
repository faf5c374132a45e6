# N7: a nameless file outlived its session

**How it showed.** After `CloseSession` was confirmed, a `Stat` by number still found a removed file that only that session had open.

**Cause.** An ended session's handles keep an orphan until the purge closes them.

**Fix.** In rules 5 (§20) an orphan whose holders have all ended is `NOT_FOUND`. Nothing can open it again, so `collect` may rely on that answer as on any other.

**Cost.** A change of the rules. Each variant keeps which sessions hold each inode. A call by number on an orphan of more than 64 sessions is heavy. Its bytes count towards its volume until the purge.

**Test.** `spec/cases/20-orphans.txt`, which shows the bug under rules 4 first, and the limit `holders`.
