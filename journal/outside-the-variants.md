# Processor time outside the variants

**The problem.** At the rated load a cell takes 17 to 23 cores, and the aim is 12. The question was how much could be cut without touching a variant.
**Nothing that was tried was worth keeping.**

## Where the time goes

These are cores, on 32, in seconds 10 to 22 of one sown run each, without faults (1270936f). The machine's host withheld 14 to 29% of the time, so they are good for proportions only.

| | `leases` | `ingest` | `rearrange`, at 115,000 a second |
|---|---|---|---|
| Three seats | 8.5 | 10.0 | 13.1 |
| Six standbys | 3.0 | 2.5 | 2.1 |
| Gateways | 1.0 | 1.3 | 1.5 |
| The leader; two followers | 0.8; 0.7 | 0.9; 0.7 | 1.6; 1.0 |
| The generator | 1.8 | 2.0 | 2.6 |
| All, with the warden and what the profiles miss | 16.7 | 18.2 | 22.6 |

On that host, steps of 5 s held 180,000 a second of `leases` and not 220,000, and 220,000 of `browse` and not 280,000.

On `leases` the host's part of a seat is under a fifth: the loop with its sockets 7%, and sealing, the journal and signing 5.5%, are the largest items. Each of the following had been suspected.

| | Its cost on `leases` |
|---|---|
| The collector and allocation | 3 to 6% of a seat, the variant's garbage included |
| The scheduler | 3% of a seat, and 12 to 25% of a gateway |
| Compression, in logs and stores | 2% of a seat, 4% of the leader, and 4% of a standby for its log |
| SHA-256 | 2% of a seat |
| A standby's audits | 5% of a standby |
| System calls | 44% of a gateway and of the leader, and 20% of the generator. They are paid by the message. |
| The first touch of a growing heap | 13% of a standby. On 4 cores it had gone from the profile after 45 s, so short runs overstate it. |

## A way to see one percent

Two runs in a row differ by up to 15% in processor time, since the host's other tenants change. **Two cells that run at the same time share that noise.**
Each gets about half of the load, and the same three variants by `--up "--variants lsm,btree,isam"`. The six pairs below agreed within 1.3%, while the host withheld from 0 to 5%.
The same holds for two test programs of `make gate` on the same four cores: twelve pairs agreed within 3%, where twelve in turn had differed by up to 14% either way.
The method overstates what is paid by the round, and says nothing of the tail, since the cells share a disk.

## What was tried

**Building by a profile** (9aeab212, reverted). One profile of all programs under four workloads, taken on 4 cores at a tenth of the rated load, guided `make build` and releases.

| Cores, side by side | Without | With |
|---|---|---|
| `leases` at 70,000 a second | 11.49, 11.44 | 11.33, 11.35 |
| `rearrange` at 45,000 | 12.20, 12.76 | 12.10, 12.67 |
| `ingest` at 65,000 | 11.35 | 11.36 |
| `browse` at 70,000 | 11.51 | 11.48 |

That is 0.6%, where we had guessed 3 to 5, and the medians did not fall. Probably the time goes to the kernel, to assembly and to cache misses, which inlining does not reach.
It would have put 390 KB in the repository to go stale, and made the released programs differ from those that the tests run.

**Sorting a round's changes as plain numbers** (a0369692, reverted). `BenchmarkSortARound` took 26 µs in three runs, against 38 to 39. At 250 rounds a second on three seats that is about a hundredth of a core, for more trusted code.

## Not built

- **Reads on two seats.** An earlier trial saved 3 to 8%, and had a longer tail after a kill. A read would wait for the slower of two seats, and not for the second of three.
  To prove a lie, the spared seat would have to keep that round's view until the gateway asks. That is a change of protocol, which was neither built nor measured.
- **Compressing a checkpoint once.** It changes what is sent, and by the table it could save about 0.15 of a core.
- **Fewer copies and allocations in the links and the host, and other heap targets.** All of `memmove` is 3.5% of a seat, with the variant's part, and marking is 1 to 2%.

What is left is in the variants, and in the number of messages, which [the beat](a-slower-beat.md) trades against waits.
