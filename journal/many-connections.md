# 40,000 connections

## The problem

With one connection a session the rate held, but every few seconds came a spike of 100 ms or more. Garbage
collection was the suspect.

It was that, in the gateways and in the generator alike. With the generators' collectors off, the six gateways'
`GODEBUG=gctrace=1` put their collections at about 4 to 5, 10 to 12, 17 to 19 and 24 to 26 s into a run, and those
seconds had a p99 of 240 to 430 ms against 45 to 90 between them. Each collection took 80 to 285 ms, and most of its
processor time was *assists*, with only 2 MB allocated meanwhile.

That last figure pointed to the mechanism. While the collector marks, a goroutine that allocates anything must first
scan 64 KiB, and keeps the credit for itself. With a goroutine for each connection, nearly every request pays that,
so requests are served only as fast as the heap is marked. Smaller stacks shorten such a stall and do not remove it.

## What was built

1. **A bare pipeline** ([`api/bare.go`](../api/bare.go)): the same items in length-prefixed frames, on the same port and
   certificates, chosen by ALPN. The gateway had one goroutine a connection, and started one to send (3f5b690).
2. **Lanes** (10abba2): the gateway keeps no goroutine for a connection. A few lanes poll them all with epoll, and
   TLS runs over a socket that never blocks. Only a client that is slow to read gets a goroutine, while it is.

gRPC's pipeline and the bare one share the door, the accounts, the checks and the outbox. A client does not fall
back to gRPC, so gateways must be upgraded before clients.

## The runs

Virtual machines joined by tunnels: one of 8 cores for each variant, three of 6 for the monitors, six of 4 for the
gateways and six of 4 for the generators. 3 million files, 120,000 operations a second, 30 s after 5 of warm-up, no faults,
no read-back. Nobody was ejected; the checker's verdicts were not kept. The lanes had the first version of the [windows](gateway-costs.md#large-replies).

```sh
GOGC=off ledgerline-lab run leases.json --config C --state S --part I/6 --connections 6667 --no-faults --no-verify
```

The generator's collector is off because it stands for 6,667 processes, each of which would have one connection
and no such stall. The worst window is that of the worst generator, with the best in brackets.

| | Worst window, ms | A gateway's collection, ms | Its assists, ms | Its memory, MB | A generator's cores |
|---|---|---|---|---|---|
| gRPC | 1,368 (987) | 80 to 285 | 165 to 665 | 800 to 910 | 1.8 to 2.1 |
| Bare, a goroutine each | 54 (47) | 30 to 100 | 30 to 190 | 410 to 425 | 1.2 to 1.4 |
| **Lanes** | 46 (40); 913 (827); 44 (37); 46 (31) | 20 to 110 | mostly under 10; once 82 | 350 to 440 | 1.0 to 1.5 |
| Lanes, `browse` | 112 (87) | | | | |
| Lanes, the generators' collectors on | 120 (57) | | | | 1.3 to 1.5 |
| Lanes, **36 connections**, 20 s | 30 (28) | | | | |
| Lanes, three gateways | 3,424 (3,195), and some refusals | 150 to 890 | 0 to 200 | 690 | |

- **The aim of 20 ms was not reached**, and these machines did not reach it with few connections either. 40,000 now add
  up to 16 ms to that.
- With a goroutine each, a third of the seconds still had a p99 of 50 to 90 ms. Lanes have no such rhythm: most
  seconds are at 21 to 40. The worst windows differ less than that, and the first kind was run only once.
- The 913 had two stalls that every generator saw, and in both one gateway logged that its loop stood still. Over the next three runs
  that machine lost about 0.6 of a core to its host, 13 to 55 times as much as the others. The 112 was a single second, of unknown cause.
- A gateway for 20,000 requests a second took 1.1 cores, and its machine's network daemons 1.3 more. So three of four cores could not carry
  twice that, and did not recover while the load lasted. Clients ping a gateway that is slow and then dial others, which probably
  adds to such a collapse.
- A first attempt had monitors of 2 cores and 10 million files. Its leader was starved, and the worst window was 143 ms with 40,000
  connections and 105 with 36.

## Few connections

The guess was that gRPC's hand-offs were a third of a gateway's time. They were not. `browse` at 30,000 operations a
second on two connections to one gateway, on five cores of a shared and busy machine, alternating:

| Cores | gRPC | Lanes, and bundles that take their room at once |
|---|---|---|
| Gateway | 0.56; 0.54; 0.53; 0.53 | 0.52; 0.51; 0.50; 0.51 |
| Generator | 0.63; 0.64; 0.63; 0.63 | 0.58; 0.59; 0.59; 0.57 |

That is 6% and 8%. On the separate machines, in one run each at 120,000 and before the change to bundles, three gateways used 57.6 and 57.3 s of
processor time, and the generators 4.6 and 4.3 cores. The median read took 1.1 ms longer there, which the runs above do not repeat.

Clients' connections are now a quarter of a gateway's time. The largest part, about 30%, is the links, mostly reading, decrypting and
copying each reply three times; those copies are also more than half of its garbage. If one seat sent the replies and the others their
digests, two thirds of that would go. It was not tried.

## Spares and descriptors

Once each client also made a spare, 40,000 clients meant 80,000 connections. Three gateways with `ulimit -n 600` showed what that does.
900 clients connected and took every descriptor with their spares. Of 400 more, none got in, and nor did `status`. Such a gateway could not have linked to a new executor either.

Now a client marks a spare in its hello, and a gateway that is three quarters full refuses it there, before any cryptography. The client does not ask that gateway again for 2 to 4 minutes.
That alone is not enough, since the early clients' spares are in by then. So at seven eighths the gateway tells every client that it is crowded, and each closes the connection if it can do without it.
In the same trial all 1,300 got in, and `status` showed the alarm.

Having the gateway close idle connections itself was rejected on paper. It cannot tell a spare from the only connection of a quiet client, nor from one that a write is just setting out on.
A client without a spare leaves a paused gateway only when that has been silent for a second, and never one that is merely slow.

## 8,000 connections on one machine

These are runs of `leases` at 120,000 a second with `--connections 8000`, on 32 cores. **The aim of a worst window within 1.5 times that of few connections was not reached.**

A request on its own connection costs about 52 µs in the gateway and 65 in the generator, against 15 and 17 in a frame. Nearly half of it is the kernel's, and no other item is large. So the machine uses 25 cores and has no slack.

| | Medians, read and write | Their p99 in the median second | Worst window |
|---|---|---|---|
| Few connections, four runs | 4.5 to 5.5; 8.4 to 9.8 | 11 to 14; 16 to 21 | 16 to 21 |
| 8,000, two runs | 12 and 16; 19 and 24 | 31 and 39; 40 and 50 | 88 and 156 |
| 8,000, with the switches below drawn each second, on another and very quiet host | 7.5; 12.8 | 16; 24 | 96 |
| 8,000 with what was kept and a heap of 5 GB for the generator, two runs whose host withheld 4% | 15; 24 | 43 and 51; 54 | 1,507, and 309 with eight threads in each gateway |
| 8,000 with what was kept, two runs whose host withheld 27 to 29% | The generator fell seconds behind | | |

Each switch by itself, [by regression](where-a-request-waits.md#spacings-and-threads-a-second-time):

| | Gain | |
|---|---|---|
| Submissions 1 ms apart, for 0.3 | Medians −7%, the p99 −14%, monitors' cores −7% | Kept, for calls that come in a stream (`voter/pace.go`). The rule that tells a stream came later, and was not timed by itself. |
| The generator on 12 threads, for 17 | Medians −7%, its cores −5% | Kept |
| Eight threads for a busy gateway | Nothing, for 5% more of its cores. It halved the waits in one run on a host that withheld 5%. | Not kept. It deserves another trial. |
| The lanes write all of a large burst's replies | Waits −3%, for 3% more of its cores | Not kept |
| A client's first sweep after 30 ms, for 10 | The generator's cores −3% | Not kept |

The worst seconds are probably collections. A gateway with 5,300 connections has 80 MB live, and marks it for 25 to 130 ms every 2.3 s. The generator, with 16,000, marks for 130 to 400 ms every 10 to 17 s on the starved host.
