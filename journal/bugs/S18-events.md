# S18 and K23: one user filled the disks with events, and flushed everybody else's

**How it showed.** 63,000 touches of a user's own file destroyed an unread event in an administrator's feed. 400 touches of a deep file with 16 links made each store grow by over 150 MiB.

**Cause.** All feeds shared one budget, which counted events and not bytes. Anybody who could list a directory could watch it.

**Fix.** In [rules 4](../specification-2.md) each feed is a ring of its own (§12), of 16,384 events for an owner. Only an owner watches, a name has 16 watches for each share, and an event's path is cut at 1,024 bytes.

**Cost.** The change of rules, as for [P1](P1-one-burst.md). A reader that is a whole ring behind gets `CURSOR_EXPIRED`. A user who may write beneath another's watched directory can still bring that about.
Files have no limit until an operator gives their volume a quota, but [the disks keep a reserve](K23-one-user-fills-the-disks.md).

**Test.** `gateway.TestAUsersEventsPushOutOnlyThatFeedsOwn`; the limits "owner's ring", "events" and "watches" in each variant's `TestConformance`. Both first reproductions made all their touches, and passed.
