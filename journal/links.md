# Links: one connection a pair, and a bound on everything a peer controls

**The problem.** An executor may be hostile, and the monitor's one loop hears nine of them. Whatever one
can make expensive (bytes, messages, signatures, allocations, reconnections) must cost the others nothing.

**What was chosen.** Plain TLS with length-prefixed frames: no call between nodes needs gRPC's streams or
deadlines. Each connection has its own reader, which decodes, runs `node.Admit` and fills an inbox of its own
(8 MiB, 1,024 messages). The loop gives each peer a turn of 32 messages or 1 MiB. A shared channel would be
simpler, but a flood would then stand in line ahead of an honest vote.

**A bound on frames does not bound memory.** An empty `Reply` is two bytes on the wire and about a hundred
once decoded, so a legal frame of 32 MiB could ask for some 1.6 GB. This came from arithmetic, not from a
failure. An executor's frame is therefore screened before it is decoded: one body, at most 1 MiB unless its
kind carries bulk, and at most 262,144 parts, each charged to the inbox.

**Silence** is counted in pulses of 250 ms that a stalled process does not make up, and not at all while our
own full inbox is what keeps the peer's pings unread.

## Measurements

`BenchmarkReplies`: 960 MB in messages of 100 kB, both ends in one process, 4 threads, three runs each on a
shared, busy machine (load average 9).

| | MB/s | User s | System s | Collections |
|---|---|---|---|---|
| Go's default collector | 493–600 | 1.9–2.5 | 1.6–1.9 | 268–271 |
| With 128 MiB of ballast (what nodes run) | 531–678 | 1.5–1.9 | 1.3–1.6 | 10 |
| The same, without buffers under TLS | 543–621 | 1.5–1.7 | 1.6–1.9 | 10 |

A lone message of 200 bytes takes 65 to 72 µs from `Send` to `Receive`.

The guess was that a system call for each 16 KiB TLS record would dominate. It does not: buffering under TLS
saves about an eighth of the system time, which is close to the noise, and nothing measurable in throughput.
The collector mattered more. At an executor's 100 MB/s the default would collect about 28 times a second.
Ballast was preferred to a high `GOGC`, which multiplies a large heap as much as a small one.

## An idle cell is not cheap

With no clients, the 15 processes of a cell took 2.4 to 2.5 cores of that machine, a virtual one, and 1.2 when
confined to two. `GOMAXPROCS=4` changed nothing. About half of a profile is in futex and socket calls: the cost
is in waking up, for ticks every 5 ms and for views, statuses and heartbeats, rather than in any one function.
[Paying for work](paying-for-work.md) took that up.
