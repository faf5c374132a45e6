# P2, S15, S17 and K22: ending a large session stopped the cell

**How it showed.** Closing sessions with a million handles left everybody without an answer for 29 s or more. Closing one that held 28,000 removed files with 128 xattrs each did so for about 5 s. Both ejected healthy executors.

**Cause.** A session's end deleted all that it held in one round, and no quota bounded what a name could hold.

**Fix.** In [rules 4](../specification-2.md) a session's end sets two fields, and the purge deletes its records in steps of bounded work (§13). A name has 16,384 handles for each share (§10).

**Cost.** The change of rules, as for [P1](P1-one-burst.md). What an ended session held counts towards its name's quota until the purge has deleted it.

**Test.** The limits "purge of sessions" and "share of handles" in each variant's `TestConformance`; `TestAUserWhoTakesAllSheCanLeavesOthersTheirSessionsAndBackups`.
The reproductions of P2 and S17 now stop at the quota, and pass. That of S15 could not open its 28,000 files, so it was run once with four shares for its user, and more time to prepare.
A bystander then waited 133 ms at most, on a busy machine, and nobody was ejected.

**Attacked.** A second reader compared that port of S15 with the original. Only the shares and the time to prepare differ: the files, xattrs and limits are the same. It passed again, and the bystander waited 119 ms at most.
