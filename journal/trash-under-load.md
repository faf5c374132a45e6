# A trash that is written fast, and names with many saves

All figures are single runs on four cores of a busy machine.

## The purge's pace (VS5)

Under rules 7 a purge dropped 512 records, so the trash grew without end above about 19,000 overwrites a second. [Rules 8](rules-8.md#the-purge) let one drop up to 4,608. That alone was enough for all that four cores could write:

| Overwrites of 1,000 files, with a period of 2 or 3 s | Written a second | Purged a second |
|---|---|---|
| 2,000 writers | 54,000 | 53,000 |
| 30,000 writers | 44,000 | 42,000 |
| the same, with each sync of the monitors 40 ms longer | 48,000 | 53,000 |
| 120 ms longer | 39,000 | 40,000 |

**A wrong guess** was that slow syncs would starve the purge, since a seat asks for the next only when it has executed the last. But a seat repeats its wish every 50 ms, so several purges are under way at once.

What remained is arithmetic. Agreements come 20 to 50 ms apart, which covers 92,000 to 230,000 records a second, and a larger machine accepts more.

| Option | Verdict |
|---|---|
| A shorter least time between purges | No gain: a variant may wait 20 ms before it asks. |
| A purge every 4,096 writes, whatever the seats say | It would add purges to every busy cell, and the seats would no longer decide. |
| A field in which a seat reports its backlog | Exact, but all four variants would have to tell it. |
| An agreement stands for 100 ms if it came within 100 ms of the one before, and brings a purge before the 4,097th write | Chosen. SPEC §13 lets a seat ask that soon only if it has work. |

In the monitor's test, with 300,000 writes a second and wishes every 50 ms, purges were up to 15,000 writes apart, and are now at most 4,096. With wishes every 200 ms none is added.
A cell adds none below 41,000 writes a second, and at most one for every 4,096 above. No real cell was run at a rate that needs this, and its effect on the waits at the rated load was not measured.

Ended sessions are still cleared at 512 records a purge. Their tables have quotas, so they cannot grow without end.

## The commands' memory (VS3)

A page of the trash had 500 names, each with all its records.

| Option | Verdict |
|---|---|
| End a page at a number of records | One name can have any number. And the table is ordered by deadline first, so smaller pages would read 168 deadlines for a few names each. Not built. |
| Hold 64 records of a name. Beyond that, thin them and read them again when all are wanted. | Chosen. |

Thinning keeps the first and the last two of each sort of record that `undelete` tells apart, so it makes the same choice. The package's other tests, the random histories too, passed with a build that thinned every name and always read again.
The second reading merges the stretches in which the table's order is the order of age, so a listing is as it was. A walk now counts records among what it has read ahead.

| 500 files with 500 saves each | `trash` | `undelete` | `trash drop` |
|---|---|---|---|
| before | 260 MiB | 257 MiB | 335 MiB |
| after | 42 MiB | 42 MiB | 59 MiB |

`undelete` still remembers each save since the time of `--since`, and each of a file with several names: it needs them to tell a file that only grew, and which names it had. It also holds all records of a name that looks like a partial file's.

T4 stays, for [the reason](trash.md#why-a-run-reads-the-unexpired-records-t4) that it had. A collection now reads the cells' trash at once.
