# What rules 8 and the fixes of 0.7.0 cost

`ledgerline-lab run workloads/W.json --seed $RANDOM --duration 35 --no-verify` ran on 75836594 and 82856a05 in turn, three times each, on a quiet virtual machine of 32 AMD EPYC cores, on one disk and with the stock faults.
All twelve runs held 120,000 operations a second, with no refusal, unknown outcome, violation or false ejection. Three votes returned within 0.65 s.

| | 75836594 | 82856a05 |
|---|---|---|
| `ingest`: worst window, ms | 145, 172, 471 | 293, 190, 358 |
| Cores | 21.0, 19.2, 19.5 | 19.9, 19.1, 20.2 |
| `leases`: worst window, ms | 30, 23, 29 | 73, 43, 31 |
| p99 of writes, ms | 19.2, 18.3, 19.1 | 33.8, 26.8, 23.6 |
| Cores | 17.7, 16.9, 17.9 | 17.6, 18.4, 17.8 |

The processor's share is unchanged, and `ingest` is within its own spread. But each run of `leases` had a worse tail than any of the release's. Those runs had different seeds, and each came straight after `ingest` on the same disk.

So `leases` ran again by itself, four times each, with the seeds 9101 to 9104 for both commits. Again nothing was refused or wrong.

| `leases` | 75836594 | 82856a05 |
|---|---|---|
| Worst window, ms | 33, 56, 26, 83 | 142, 307, 28, 58 |
| p99 of writes, ms | 21.6, 25.1, 19.2, 40.7 | 59.4, 100.9, 22.7, 26.2 |
| Cores | 17.6, 17.0, 17.2, 18.1 | 17.7, 16.8, 17.4, 18.1 |

The host withheld processors in the release's first and last run. The newer commit's tail was worse in six pairs of seven, and its cause is not known.

In all those pairs the newer commit ran second. With the order turned round and the same four seeds, 6551f8e7 had worst windows of 41, 23, 27 and 25 ms, and the release 32, 25, 23 and 44.
So the order or the machine may explain the difference. That is not proved: a comparison of tails should run in both orders.
