# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice, and
what went wrong. Figures from a "shared" or "busy" machine are good for proportions only;
[the benchmarks](../docs/BENCHMARKS.md) have the ones to quote.

| | |
|---|---|
| **The shape** | [design-family](design-family.md), [ordering-and-reads](ordering-and-reads.md), [time-and-entropy](time-and-entropy.md), [wall-time](wall-time.md), [stale-logs](stale-logs.md), [coming-back](coming-back.md), [resync](resync.md), [volumes](volumes.md) |
| **Built both ways** | [standbys](standbys.md), [timer-reports](timer-reports.md), [overlapped-sync](overlapped-sync.md), [checkpoint-interval](checkpoint-interval.md), [lateness-deadline](lateness-deadline.md) |
| **Speed** | [one-machine](one-machine.md), [previews](previews.md), [checkpoint-turns](checkpoint-turns.md), [wake-ups](wake-ups.md), [shared-disk](shared-disk.md), [overload](overload.md), [memory-outside-the-heap](memory-outside-the-heap.md), [links](links.md), [gateway-costs](gateway-costs.md), [many-connections](many-connections.md), [load-generator](load-generator.md), [etcd-mapping](etcd-mapping.md) |
| **The variants** | [independence](independence.md), [specification](specification.md), [rules-2](rules-2.md), [unlisted-links](unlisted-links.md), [Pebble](variant-pebble.md), [bbolt](variant-bolt.md), [SQLite](variant-sqlite.md), [Badger](variant-badger.md), [four-by-default](four-by-default.md) |
| **Looking for bugs** | [checker](checker.md), [simulator](simulator.md), [whole-machines](whole-machines.md), [rare-failures](rare-failures.md), [mutants](mutants.md), [model-check](model-check.md), [fuzzing](fuzzing.md), [independent-checks](independent-checks.md), [a-liars-leeway](a-liars-leeway.md), [new-reader](new-reader.md) |
| **Running it** | [warden](warden.md), [custody](custody.md), [signed-replies](signed-replies.md), [deployment](deployment.md), [versions](versions.md), [containment](containment.md), [key-rotation](key-rotation.md), [leaving-a-gateway](leaving-a-gateway.md), [monitoring](monitoring.md), [mount](mount.md), [one-store](one-store.md), [locks](locks.md), [backup](backup.md), [recovery](recovery.md) |
| **Not finished** | [losing-nothing-what-remains](losing-nothing-what-remains.md) |
| **Designed, not built** | [next-judge](next-judge.md), [next-specification](next-specification.md) |

Whoever changes a variant must not read the other variants' files here.
