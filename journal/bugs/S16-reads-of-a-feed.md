# S16: one user's reads of a feed stopped the cell

**How it showed.** A user made 2,000 events of 33 KB, and then read the feed of another, quiet directory. Each read passed over 66 MB, and others had no answer for 10 to 20 s.

**Cause.** All feeds shared one log, and a read's scan of it was bounded in events and not in bytes.

**Fix.** In [rules 4](../specification-2.md) each feed has its own events, so a read passes over none. An event's path is cut at 1,024 bytes, a page ends at 64 KiB, and a read is weighed by its limit.

**Cost.** The change of rules, as for [P1](P1-one-burst.md). A change is stored once for each feed that sees it.

**Test.** `gateway.TestAUsersEventsPushOutOnlyThatFeedsOwn`; the attack `feeds`; the limit "events" in each variant's `TestConformance`. The first reproduction made its events and its reads, and passed.
