# The rated load with the whole cell on one machine

**The problem.** The first working cell held `leases` at 120,000 operations a second with a p99 of 12 ms when spread over
8-core machines. On one 32-core machine the same commit refused 3 to 19% of the load. It used 23 cores there, and every
process took about twice the processor time that it did alone: 32 virtual cores are fewer real ones, and a dependent random
read cost 630 ns. So the job was to spend less, and to find out why overload fed on itself.

| Step | Evidence | Result |
|---|---|---|
| Spare a lagging seat its reads | It fell behind and never caught up | Median wait 389 → 119 ms; still refusing ([ordering-and-reads](ordering-and-reads.md)) |
| At most 8 threads a node; frames, submissions and rounds paced under load | Half of the gateways' and the leader's time was system calls and futexes | Gateways 3.3 → 2.0 cores, generator 3.8 → 2.8; no refusals in two runs of three |
| The Go heap on huge pages | 630 ns against 220 ns a random read | Worst window 62, 137, ∞ → 54, 84, 57 ms (three alternating runs each) |
| Each variant tuned by its own author | `Apply` and `Read` resolved every path again after `Prefetch` | Serial time halved in bbolt and SQLite, a quarter less in Pebble |
| Three batches prefetched at once, but only 256 KiB ahead; wait for reads, not goroutines | See below | With the step above: 21 → 17.6 cores, median 19 → 10.7 ms, restore 1.1–5.0 → 0.2–0.4 s |

**Why overload fed on itself.** With a backlog, the host prefetched 512 rounds ahead. By the time a call was executed, what
had been fetched for it was gone from the variant's hints and the processor's caches, so a read that costs 0.65 µs in the
benchmark cost about 11. And the executing goroutine waited for its fellow goroutines to *exit*, when they were queued behind
prefetchers and had nothing left to do: it was busy for 1.0 s a second and on a processor for 0.55.

**Pacing has a price.** With gaps of 1 ms at the client and the gateway and 2 ms between rounds, a gateway on its own machine
fell from 0.77 to 0.16 cores, but the median wait rose from 10.2 to 13.6 ms. The gaps kept are 1, 0.4 and 1.4 ms. They apply only
while dozens of requests are in flight. The first try, at the gateway and the leader alone, saved nothing on separate machines,
where the round trip was already the pace.

**Lost packets.** On separate machines, one second in a few dozen had a p99 of 200 to 400 ms with no stall in any node, and
the kernel counted retransmission timeouts. Links now resend after 20 ms. Doing the same for clients was a mistake: with 40,000
connections a saturated tunnel collapsed. Seconds of 100 to 250 ms still occur there about once a minute, and were not explained.

**The second of a wipe.** With the rest in hand, the worst window was always the lie's, and never the kill's. The two differ in that a liar's
store is deleted, and the stall log showed the monitors' and the seats' syncs stopping together. A small test of deleting a gigabyte beside a syncing
file showed nothing on a busy machine, and nearly ended the idea. Freeing the blocks 8 MiB at a time took that second from 53–83 ms to 26–29. The
engines delete their merged files all at once too, which may be the stall that is left.

**Wrong guesses.**

- That the serial `Apply` would be the limit. The first stage to saturate was the prefetch, as a barrier.
- That a wider window (512 KiB, four lanes) would help a contended machine. Four runs differed more among themselves than
  between the two builds, so it was not kept.

## The second pass

Those steps left a p99 of 20 ms without faults and 40 to 150 with them; and on a slower 32-core machine `browse` had a median of 31 ms, and `ingest` was refused
in part. Processor time alone did not explain it, so the next tool was a throwaway trace of every round through every node, and one of the block device.

| Step | Evidence | Result |
|---|---|---|
| [Fetch while Raft commits](previews.md) | Prefetch was a round's longest stage | With the next, worst window without faults 31, 22, 20 → 18, 17, 16 ms |
| [Take up checkpoints in turn](checkpoint-turns.md) | The slow rounds all came 25 to 50 ms after a cut | |
| [Fewer messages and threads](wake-ups.md) | Half of the processor time was there at a twenty-fourth of the load | About 2 cores less |
| Every store rewritten by its own author | Prefetch cost 12 to 20 µs a call | 4 to 8 µs; see each variant's file |
| [Free blocks a megabyte at a time](shared-disk.md) | Every long sync began with a discard | Not measured alone |
| [A generator that draws ahead](load-generator.md) | Its own lag had a p99 of 3 to 12 ms | About 2.5 ms |

[The benchmarks](earlier-benchmarks.md) have the sum.

**Built and not kept: touching the heap ahead** (40e065c). The first touch of a huge page can take 7 ms in a virtual machine, and a promoted standby's heap grows
fast. In a variant's own benchmark, a goroutine that touched pages ahead took the serial steps of over 4 ms from 17 to none. In a whole cell (4 million files, a kill and a
lie, three alternating runs) the worst window went from 18.3, 16.6 and 17.2 ms to 16.3, 15.6 and 17.5, for a gigabyte more of memory, of which an active has none to spare.

**What is left.** Pinning each active to cores that share a cache has not been tried.
