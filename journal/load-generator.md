# The load generator

All figures are from a shared 32-core machine whose load average was between 100 and 150 at the time.
They show proportions, no more.

## Checking every answer without easing the load

Pipelined requests from different sessions have no order, and a Zipf load sends many to one file at once.
Three ways to know the right answer were considered; only the last was built.

- One request a file at a time, drawing again when the file is busy. Exact, but it takes the heat off
  precisely the hot files.
- Shards that each own some files and have their own skew. Exact within a shard, but the hottest file
  then gets only a shard's share of the load.
- Let writes overlap, and make answers identify themselves. A name spells its owner, a digest names the
  write that made it, and the versions in the replies say in which order writes took effect. An answer is
  checked exactly unless a write was in flight with it.

Since names and contents are computed, a file costs 24 bytes and no pointer; laying out 10 million took
0.2 to 0.7 s. The price is that no name is shorter than 8 letters. The checks are tested
both ways: fifteen planted defects must be caught, and the reference model with shuffled rounds, refusals
and unknown outcomes must pass.

A rename makes requests for the old path fail, and cheap errors measure nothing. So the generator uses the
new path from the moment that it sends the rename. `browse` at a tenth of its size had 0.13% error
answers, with a median wait of 186 ms.

## One lock was too few

The first version had one recorder behind one lock, one count of requests in flight, and pacers that drew
from all sessions. I had guessed that a million short lock operations a second would do no harm. Against a
stub that refuses everything, so that only choosing, sending and recording are measured, on 10 million files:

| `browse` | Send lag p50 | p99 | Cores |
|---|---|---|---|
| 120,000 a second, shared | 0.41 ms | 3.7 ms | 1.2 |
| 120,000 a second, a track for each pacer | 0.34 ms | 3.1 ms | 1.1 |
| 500,000 a second, shared | 2,392 ms | 4,080 ms | 5.8 |
| 500,000 a second, a track for each pacer | 0.41 ms | 6.4 ms | 3.7 |

One run of 5 s each. The second version also has a pacer for every 42,000 operations a second, not
65,000, and gives each its own pools and sessions, so the table does not say which change did most. The
longest gap needs all tracks at once; each now marks the milliseconds in which it had an answer, and those
bits are joined at the end, across generator processes too.

The profile of what remains is led by loads from the tables of files and directories. Against a real cell
at 12,000 a second the whole process took 0.9 cores: a fifth in gRPC's writer, a tenth choosing requests,
and an eighth checking answers, two thirds of that in listings. 
## The generator's own delay

Beside a whole cell at 120,000 a second the generator took 3.3 to 3.8 cores, and its send lag had a p99 of
6 to 10 ms. In `leases` it was about 7 ms for fourteen seconds and then 3 ms.

To study it on three cores, a throwaway gateway on a fourth answered from the generator's own layout of 10
million files, over TLS and through the client, with 40,000 sessions. It could not change the tree, so those
writes became `stat`, and it ran no checker. The machine's load average was 20 to 35.

The suspects were the collector and the locks. But there was only one collection in ten seconds, and the lag
was there between collections too. A tenth of the time in `leases` went to the kernel clearing huge pages:
until its first collection the heap grows into memory that nobody has touched, and whoever allocates next
waits. A backlog makes that worse, since the heap then grows by five times its size. The rest of the profile
was cache misses, at about 0.4 µs each.

What was changed, all at once, so that no part has a figure of its own:

- The heap is touched before the load, and the collector's percentage is corrected to stay within it. Tables
  get their next chunk ahead of time. The runtime has three threads a pacer, not one a core.
- Files and sessions are drawn 24 at a time and prefetched together, and so are the files of a listing.
- The common operations make no closures and cut their paths from blocks: 0.4 to 1.5 allocations an operation, from 4.3.
- Names are spelled two letters at a time, and an entry of a listing takes its lock once.
- A pacer sleeps on a timerfd. Its sleep in the kernel had kept the runtime's monitor thread busy, for 5% of the time.
- One connection a gateway, not two. This alone saved 0.15 and 0.32 cores, in one run of each mix.

| Runs of 12 s, alternating | Cores before | After | Send lag p99 before | After |
|---|---|---|---|---|
| `leases` | 2.51, 2.35 | 1.83, 1.84 | 6.9, 9.3 ms | 0.9, 1.3 ms |
| `browse` | 2.54, 2.64 | 1.86, 2.12 | 14, 91 ms | 1.1, 2.4 ms |

That is a quarter less, where the aim was a half. Of what remains, about 40% is choosing requests and checking
answers; the rest is the client, gRPC, the kernel and the scheduler. The second with a collection in it still had
a lag p99 of 7 and 15 ms, with nine threads on three cores.

Two things did not help. Bursts 0.8 ms apart gave 1.68 and 1.67 cores against 1.88 and 1.68, and 0.2 ms more
lag. Asking the kernel for time slices of 0.3 ms, beside a busy loop, gave a p99 of 5.1 and 1.4 ms against 3.7 and 1.3.

## A peak must end when the workload says

A pacer that fell behind in a peak went on sending the peak's arrivals after its end, and the service was
blamed for recovering slowly. Now it gives up those that it has not sent a second after the end. Their waits
stay infinite, and they are counted as `unsent`. So are arrivals beyond the bound on requests in flight, which
used to pass for the service's refusals. With a small cell and the generator on four cores, and 7 s at 160,000 a
second, the generator was 3.5 s behind and gave up 330,000 arrivals. The last refusal came in the second
second after the peak, and the third was as before it.

## Two spacings in a row

A pacer sent a burst each 0.5 ms, and the client then slept 1 ms between frames, on a timer that is up to a millisecond late. In a profile at 20,000 operations a second,
the scheduler took 19% of the generator, system calls 23%, and growing the stack of each new sender 3%. Choosing requests and checking answers took about 30%, and is unchanged.

Whole runs on four shared cores could not tell the options apart: the same build's median wait went from 6 to 16 ms. So a throwaway pacer sent 40,000 reads a second
through the client and TLS to a stub in another process, which noted how long after its intended time each arrived. These are four alternating runs of 3 s.

| | Microseconds an operation, with the pacer's waking | Mean delay, ms | Frames a second |
|---|---|---|---|
| Before | 5.5, 7.7, 9.3, 10.6 | 0.76, 0.91, 1.09, 1.43 | 800 |
| A gap of 0.5 ms, which each new call checks | 9.7, 9.7, 11.6, 12.6 | 0.51, 0.53, 0.66, 0.79 | 1,500 |
| **The pacer gathers its burst, and writes the frame itself** | 4.2, 4.5, 5.2, 6.1 | 0.41, 0.43, 0.49, 0.71 | 1,750 |
| The same with a burst each 0.25 ms | 5.0, 6.6, 7.3, 8.1 | 0.22, 0.28, 0.32, 0.56 | 3,200 |

The generator uses the third, through `Client.Gather` and `Flush`. The fourth would gain 0.2 ms, for twice the frames in the gateway too. Other programs get the second, which is prompter than before
but costs more at such a rate. All three also read and write without waking the runtime's monitor thread, which has no figure of its own. With many connections a pacer leaves the writes to other goroutines, or it would send late.

Keepalives were rounded to a grid of 20 ms, so 40,000 sessions sent 120 at once. The grid is now 2 ms. That was not measured by itself.
