# P6, K2 and R10: one user took every session, handle or retry record

**How it showed.** A user opened 200,000 sessions of an hour in seconds. Nobody else got one, so `export` and `fsck` failed, also after she was revoked.

**Cause.** The tables' limits were the cell's alone, and nothing ended another's session.

**Fix.** [Rules 4](../specification-2.md) give each name a share of each table, and keep a quarter of it for operators (§10). `ledgerline revoke` ends a name's sessions.

**Cost.** The change of rules, as for [P1](P1-one-burst.md). A name that needs more than 2,048 sessions or 16,384 handles needs more shares.
About 46 names together can still take all the handles that users may have, though not the operators' reserve.

**Test.** `TestAUserWhoTakesAllSheCanLeavesOthersTheirSessionsAndBackups`; the limits "share of sessions", "share of handles", "share of leases" and "all sessions" in each variant's `TestConformance`; the attack `sessions`.
In the first reproductions the user is stopped at her share, and the administrator gets sessions and a backup.
