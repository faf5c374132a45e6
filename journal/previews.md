# Previews: fetch while Raft commits

**The problem.** Without faults the p99 of `leases` sat at 20 to 22 ms. A throwaway trace that stamped every round at the leader
and in each seat showed where a round's time went. These are medians in ms, for the second-fastest seat:

| Gathering | Raft's commit | Prefetch | Execute | Journal |
|---|---|---|---|---|
| 1.7 | 1.3 to 1.6 | 2.1 to 2.3 | 0.6 | 0.8 to 1.0 |

The longest stage, fetching cold records, has no effect on anything. Yet it waited for the commit.

**Options.**

1. Execute and journal before the commit ([overlapped-sync](overlapped-sync.md)). It had been built, was 2 ms faster, and was left
   out because a machine cannot undo a round: a fallen leader makes all three seats replay.
2. Send each round twice, before and after its commit. The leader needs no state, but the seats' traffic doubles. Not built.
3. Send the round when it is proposed, and only its hash when it is committed. A seat decodes and prefetches a *preview*, and
   executes nothing until a delivery bears the hash that those bytes give on its own chain. An overruled preview is just dropped.

The first sketch of 3 matched a preview to its delivery by Raft's term. That is sound, but rests on an argument about Raft and on
no monitor's disk being old. A hash rests on nothing, and the leader has it anyway.

**Measured** on a quiet 32-core machine, `leases` with 10 million files and no faults, three alternating runs of 15 s. The second column also
has [checkpoint turns](checkpoint-turns.md) and the first two cuts in [wake-ups](wake-ups.md); the trace is what tells their parts apart.

| ms | Before (2bf3686) | After |
|---|---|---|
| Prefetch left after the commit, median | 2.3, 2.3, 2.1 | 0.6, 0.7, 0.7 |
| A read's wait, median | 11.5, 10.9, 10.0 | 9.3, 8.7, 8.8 |
| Worst window's p99 | 31.1, 22.3, 20.4 | 17.9, 16.5, 15.8 |
| Cores | 18.3, 18.6, 17.0 | 18.3, 17.4, 17.0 |

The host took time from the first run of the first column. So previews gain most of what overlapping did, and recovery is unchanged.
They cost one more message a round to each seat.

**Rounds in flight.** Two had been the limit since before rounds were paced, when it was what made them grow. On machines whose commit
took 6 ms, it held the leader to 335 rounds a second, and so doubled the wait for a round. The limit is now eight, and pacing starts at two.
