# Did the new judge lengthen the tail?

**The problem.** After the judge, the duties and admission were rewritten, `leases` for 35 s had worst windows of 23.6, 26.9 and 93.2 ms
at d36784f, against 19.5, 23.4 and 22.5 ms at 01824be. The last run had a gap of 77 ms.

All runs below used 10 million files and 120,000 operations a second on a 32-core virtual machine that ran nothing else, with `--no-verify --json`.
None had a violation, an unknown outcome or a false ejection. The new code also logged each slow bundle, which is not kept.
*Stolen* is how long the virtual cores waited for their host in the whole run, of about 2,000 s that they used.

## On a busy host

The new code is c3e7eef. `leases` ran for 48 s, with two more kills and a third pause.

| In order | Stolen, s | Worst window, ms | Its worst seconds, and their p99 in ms |
|---|---|---|---|
| `leases`, 01824be | 661 | 62.5 | 60 to 69 in five seconds from 33 to 43 |
| `leases`, new | 180 | 95.2 | 66 and 101 at 11 and 12, before any fault; 63 and 46 at 26 and 27, when all six logs and journals stalled together |
| `ingest`, new | 346 | **23,783 refused** | 32 and 35, after the lie, with waits of up to 0.36 s |
| `leases`, new | 172 | 58.6 | 67 at 10, before any fault; 54, 41 and 40 from the lie at 30; 47 in the pause at 22 |
| Drawn with seed 7133, new | 142 | 586 | 877 at 18, when the leader was cut off, and 160 at 20; 158 and 136 at 52 and 57, when all logs and journals stalled together; 101 at 47 |
| `leases`, new | 59 | 22.1 | 26 at 41. The seconds of its seven faults had 15 to 20, and those before them 14 to 18. |

So no fault reliably makes a bad window, and the longest waits under `leases` came with no fault near. A stall of the shared disk looks just like the 77 ms gap,
but that run's logs are gone, so this is a guess. The spikes at 10 to 12 s are **not explained**: the generator was late too, and no disk stalled.
The drawn workload was not run on 01824be.

## The refusals

A queue that stood above 0.1 s for a second made a cell *full*, and any seat or store that trailed then cost its clients 30% of the pace.
That rule was meant for a starved cell. It also caught one that carried its rated load behind the queue that a fault had left, where the first release would let the clients wait.
The run did not record which rule refused, but its waits were half of the 0.7 s at which the ordinary one does, and the gate alone does the same in `TestAStandingQueueAtTheRatedLoadRefusesNothing`.

A standing queue now makes a cell full only while it takes on less than 70% of its rated *requests*. Cost would not do, since `leases` at the rated load has little over half of the rated cost.
A longer threshold would have given up the starved cell. The price is that a seat which cannot keep the rated pace is overtaken sooner, which refuses nobody.

## On a quiet host

`ingest` ran for 32 s, alternating. Stolen time was 2 to 14 s, and nothing was refused. No queue stood, so these runs did not try the change above.

| | 01824be | New, with that change |
|---|---|---|
| Worst window, ms | 35.8, 23.2, 21.8 | 30.6, 22.3, 25.9 |
| Reads' p99.9, ms | 39, 25, 25 | 35, 24, 28 |
| Longest gap, ms | 31, 27, 13 | 25, 14, 14 |
| Three votes again, ms | 204, 283, 389 | 329, 196, 197 |
| Cores | 18.1, 18.7, 19.0 | 19.4, 18.0, 17.5 |

No difference shows. `leases` was not compared again on a quiet host, so the 4 ms between the first medians is neither confirmed nor refuted.

## Two findings of a reader

- **A slow bundle excused a liar's link.** One that waited 100 ms while a holder answered only by relay made the gateway count itself short of links,
  so relayed copies paid for 6 s. It now only asks for relays (the last scenario of `voter/testdata/receipts.txt`).
- **A challenger that never voted kept 100,000 rounds of votes**, which its twin in the seat could pad to 8 KiB each. The judge held 870 MiB in a test, and now holds 93,
  since only the last 10,000 rounds keep their votes. Keeping fewer rounds would have hidden how far behind an executor is.
