# S26: a revoked reader keeps the owner from every lease and lock

**This is only partly fixed.**

**How it showed.** A reader took a shared lease for an hour, and all 1,024 locks of a file. After she was revoked, the owner's exclusive lease was answered `CONFLICT`, and even a shared `flock` `NO_SPACE`.

**Cause.** Nothing ended another's session, and all users share `MaxLocks`.

**Fix.** In [rules 4](../specification-2.md) `ledgerline revoke --override NAME` ends a name's sessions, leases and locks at once. Two things remain, and the first reproduction still fails on both.

- `cert revoke` lets a session that has a lease run out its deadline, which can be an hour. The holder may be cut off, and relies on the lease until then. Ending it sooner breaks the promise that no lease ends early,
  so that takes the operator's `--override`. Only a shorter longest TTL for users would shorten the wait without it.
- Any reader can take all of a file's locks. The cure is a change of the rules, in `Acquire` (§9): `NO_SPACE` once the caller's name has some part of `MaxLocks` on the inode, with a reserve for those who may write it.
  A gateway cannot count that, since it has no state.

**Cost.** The change of rules, as for [P1](P1-one-burst.md).

**Test.** `gateway.TestAnOperatorCanEndTheLeasesAndLocksOfAReader` and `spec/cases/10-revoke.txt` show the part that is fixed.

**Rules 5** mend the second point: readers' locks are rationed (`TestAReaderCannotUseUpAFilesLocks`). The first stays open (`TestARevokedReaderHoldsNothing`).
