# A second reader's checks

Somebody who wrote none of the code listed the promises anew ([PROMISES.md](../docs/PROMISES.md)), reviewed the
changes that authors had made to their own fault tests, and read the voter, the monitor, the host and the logs as an
attacker who owns one variant and any number of clients. Runs were on a shared, busy machine.

## Changes to tests

| Change | Was the test wrong? | Is the new one as strict? |
|---|---|---|
| `TestStandbysTakeOverSeveralSeats` allows `OVERLOADED` (4e8668c) | Yes. P2 asks for an explicit error, and a backlog may rightly be refused. | In all but that code. The limit on time stays, the checker still requires that a refused write has no effect, and a cell with no majority must still give one of the other two errors. |
| The resync tests age the cell first | Yes: they passed with no resync. | Stricter, since a resync must show in the status. |
| A partition heals (58c2083) | Yes. Its frame was a ping, so the cut never ended. | Yes. The cut is the same, and the link now really breaks. |
| The checker stays in the first cell (25a0fb3) | Yes. Tokens rise only within a cell. | With one cell, yes. With several, the others have only the load's checks, which the list now says. |
| Deposits' IDs start after 1,024 (43a89f9) | Yes. It gave two requests one ID, and the service answered as specified. | Yes. No judgement changed. |
| Simulator: clients reuse retry slots | Yes, in scale: with ranges of 600 bytes the state outgrew any resync. | The oracle is the same, but the workload is lighter. Growth during a resync is left to `TestWipedStandbyCatchesUpWithWrites`. |
| Simulator: logs are bounded in segments, not bytes (044d107) | Only for the monitor's log, which holds the large snapshots. | **No. Restored:** executors' logs have the old bound in bytes again. 400 seeds pass. |
| Simulator: rotation stops 15 s after the faults (ca6dae7) | Yes. A full pool is not promised to a cell that rotates faster than it rebuilds. | Yes. The limit is still 45 s, the first 15 with rotation. |
| Simulator: no fault spills into a siege (044d107), and no look comes after it (16a7fa7) | Yes. A siege promises one lost node, and its end is a second event. | Yes. No limit changed. |
| The client's random volume test, cut from 4 × 1,500 steps to 3 × 600 | No. The longer form passes, in 50 s on two cores. | **No. Restored** in `make soak`; `make test` keeps the short one. |
| Two expectations in the tests of `wal` and `raftlog` | Unknown: they were corrected before the first commit. | As they stand, they caught all of eight planted bugs: two dropped syncs, no salt, no check of a segment's end, no reuse of files, a lost vote, a stale vote, and entries kept past a snapshot. |
| The audit's transcript says 1m0s (95bd51f) | Yes. The message named 2 s for a limit that was always a minute. | Yes. The ejection is at the same instant. |
| `TestAFloodLeavesRoomForOthersAndForKeepalives` (001b96e) | Its rig was: one burst slipped past a gateway that should have hung. | Yes. The test and its exact counts are untouched. |

## Found and fixed

Reading found no way to a wrong answer, a lost confirmed write, an early expiry or a false verdict of Wrong.

| Attack | How it was shown | Fix |
|---|---|---|
| **A liar stops a resync for good.** One false digest makes every later range need three variants, and it then refuses or is silent, which is no offence. | A test: no range in 30 s. | A range goes on without its third source, and one that has cheated is not asked third. |
| **A liar holds a standby at one checkpoint for minutes**, and makes it gather up to 8 GiB, by claiming 1 GiB for each download and sending it slowly. | A test: it took 1,000 parts of a checkpoint of three. | The certificate has the size. |
| **One client disables a gateway and gets a healthy executor ejected**, by reading one xattr of 64 KiB 16,000 times at once. The replies overflowed the links, and one variant spent 3 s prefetching. | A real cell, 5 s of it: other clients had 3,319 refusals and 276 unknown outcomes, and one false ejection. | Past 1 MiB of replies, a bundle's bulky reads are refused. That left 3 refusals, and the ejection. With at most 96 xattrs prefetched a round too, three runs had 3 to 5 refusals, and no ejection. |
| A liar answers a probe with bytes that the gateway drops unweighed, or names another gateway, and so is neither late nor wrong. 32 MiB of them would break the leader's link to the gateway. | Reading | Such an answer pays no debt, and is not passed on. |
| A flood of complaints makes the leader's loop check nine signatures for each. | Reading | 40 a second from each executor. |
| A message of 262,000 empty replies is a long turn for a gateway or the leader; a round's hash could be 32 MiB, and was kept. | Reading | 4,096 replies, and 32 bytes. |
| A dawdling seat makes the leader hold 16,384 rounds of reads that it will never send. | Reading | They go once the round is settled. |
| A dawdling seat holds a minute of log. Above 17 MB a second of writes that fills it, and the cell refuses everything. | Reading | It holds at most half. |

## Still open

The first was measured. The rest are from reading.

1. **Large replies are bounded by the bundle, not by the caller or the link.** Another client's listing that shares
   a bundle with a flood is refused, so the run above still fails a demand for no errors at all. Many small
   bundles could still overflow a link. The cure is a window in the voter, by caller, on the reply bytes that may come.
2. **A liar can be excused for ever.** Breaking its link forgives its audits and probes, and all three seats' timer
   reports. Claiming to be rebuilding for a moment forgives an audit. So silence can be a pass.
3. **It can answer a probe too late to be weighed.** The gateway's box closes after 2 s, and the debt's 2 s start
   only at the liar's own vote.
4. **It can slow a resync or an export.** It may answer each range after 4.9 s, or keep honest sources' queues full
   with ranges at their present checkpoint, which cost it only a request.
5. **No peer's share of a loop is bounded in time**, only in messages and bytes a turn. A seat can also ask for the
   whole untrimmed log twenty times a second.
6. **It can block an election** while one monitor is down and another has restarted, by claiming a head that no
   log reaches. Any standby can. Believing less could lose a confirmed write.
7. **Its claim to hold the state counts as a variant.** If only one honest variant is left, `trust` is refused while
   the liar claims so and serves nothing. Stopping its processes lifts that.
