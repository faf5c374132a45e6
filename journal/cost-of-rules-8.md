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
