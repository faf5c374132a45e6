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
and an eighth checking answers, two thirds of that in listings. The whole process has not been measured at
120,000 a second.
