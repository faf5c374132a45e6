# One intake, and what a request costs a gateway

**The problem.** Frames (`batch.add`) and typed calls (`doLocal`) each admitted requests in their own way, so each new rule was written twice, and they checked in different
orders. After that a request passed `submit`, `enqueue`, `Pass`, `submitNow` and `vote`, all beside gRPC in the daemon. The simulator had its own imitation of one of those stages.
And at the rated load the gateways took 1.8 cores, and the generator with its client 3. The aims were 1 and 1.3.

## The intake

`core/intake` is an actor around the voter. `Conn.Admit` is the one check, and `Conn.Submit` the one way on: the disks' reserve, the fair queue, the windows, follow-ups, the vote.
The daemon keeps what needs sockets, certificates or other cells, and answers five questions about it (`intake.Client`). The checks of top-level names stay there too, since they wait for other cells on goroutines.

An ordinary request is decoded once. One that takes a detour is decoded again, by one function, into memory of its own.
Carrying the decoded request along was rejected on paper: it is several hundred bytes that point into a frame which is reused, and the voter would have to keep it for every call in case the executors send one back.

The simulator's clients now go through all of it. Their random requests are neither bulky nor heavy, so one script covers the windows and the follow-ups' turns, across a leader's death. Pins, searches and blocked writes are still tested only with a real gateway.

## Where the time goes

A profile of `ingest` at the rated load, on a busy machine, had 16 s for three gateways in 10 s:

| | Share |
|---|---|
| System calls: reads, writes and `epoll` | 23% |
| The scheduler | 13% |
| Decoding the seats' replies | 11% |
| TLS's cryptography | 9% |
| Checking requests, the stages and bundling | 13% |

They allocated 2,500 MB. Half was the seats' replies, each copied three times, and a third the voter's boxes. A third of the generator's time went on looking up sown files and directories.

## Each change by itself

These are Go benchmarks on four cores of a machine with a load average of 70 to 100, three runs of each. Believe the bytes, and take the times as proportions.

| Change | Measured by | Before | After |
|---|---|---|---|
| The seats' replies to a bundle share one copy | `link.BenchmarkThreeSeatsReplies` | 34 to 36 µs; 51.7 KB | 19 to 20 µs; 19.0 KB |
| Boxes are filled in spare memory; measured with the intake | `gateway.BenchmarkAWrite` | 1.19 to 1.46 µs; 679 bytes | 1.00 to 1.16 µs; 220 bytes |
| The generator holds a share of up to 16.7 million files in tables | Preparing two `stat`s for each `setattr`, on 10 million files | 2.2 to 2.4 µs, with the sparse form's arrays | 1.3 to 1.5 µs, and 0.4 s at the start |

Two more were not measured by themselves. A client's frame is read into borrowed room, which was 9% of the bytes allocated. Reading or writing a socket makes no closure, which was about a sixth of the objects.

All together, in three alternating runs of `ingest` at 4,000 a second on 2 million files. Those four cores could not carry a whole cell at 24,000. The figures are processor seconds in 10 s.

| | Before | After |
|---|---|---|
| Three gateways | 4.11, 4.14, 4.13 | 3.88, 4.03, 4.14 |
| The generator, whose sparse form then used maps | 3.26, 3.16, 3.17 | 2.73, 2.70, 2.84 |

**The gateways gained nothing that shows at that rate**, where a message holds a request or two. Nothing was run at the rated load. From the profile, they should save about a tenth there, which is far from the aim.
The rest is paid by the message and not by the request, so it falls only with fewer messages.

## Not built

- **Reusing the memory of replies.** Recipients may keep a reply, and a test build may delay a message, so nobody knows when it is free. Sharing equal bytes saves two copies of the three, and needs no such knowledge.
- **Leaving out the read that finds a socket empty.** If a peer's last bytes and its end arrive together, the poller tells of both once. The end would then go unseen until the next write, which delays an election.
- **Longer gaps between the generator's bursts.** They count as the service's wait, so they need a quiet machine to judge.

## A wrong guess

Decoding a call a dozen times had looked like a cost. A dozen *places* did, but an ordinary request met only one, which took 3% of a gateway's time. The intake is a gain in structure, and not in speed.
