# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice, and
what went wrong. Figures from a "shared" or "busy" machine are good for proportions only;
[PERFORMANCE.md](../docs/concepts/PERFORMANCE.md) has the ones to quote.

| | |
|---|---|
| **The shape** | [design-family](design-family.md), [words](words.md), [the-manual](the-manual.md), [ordering-and-reads](ordering-and-reads.md), [time-and-entropy](time-and-entropy.md), [wall-time](wall-time.md), [time-in-doubt](time-in-doubt.md), [stamps-ahead-of-proof](stamps-ahead-of-proof.md), [the-fittest-monitor-leads](the-fittest-monitor-leads.md), [stale-logs](stale-logs.md), [coming-back](coming-back.md), [no-demotion](no-demotion.md), [harmless-elections](harmless-elections.md), [overtaking](overtaking.md), [keeping-the-pace](keeping-the-pace.md), [resync](resync.md), [volumes](volumes.md), [sessions-by-cell](sessions-by-cell.md), [votes-that-last](votes-that-last.md), [absence](absence.md) |
| **Speed** | [against-the-release](against-the-release.md), [earlier-benchmarks](earlier-benchmarks.md), [one-machine](one-machine.md), [previews](previews.md), [checkpoint-turns](checkpoint-turns.md), [the-seats-host](the-seats-host.md), [wake-ups](wake-ups.md), [paying-for-work](paying-for-work.md), [where-a-request-waits](where-a-request-waits.md), [what-faults-cost](what-faults-cost.md), [shared-disk](shared-disk.md), [logs-go-first](logs-go-first.md), [smaller-logs](smaller-logs.md), [a-slower-beat](a-slower-beat.md), [one-intake](one-intake.md), [the-successor-comes-first](the-successor-comes-first.md), [overload](overload.md), [admission](admission.md), [tail-after-overtaking](tail-after-overtaking.md), [starvation](starvation.md), [waiting-for-the-slowest](waiting-for-the-slowest.md), [hostile-users](hostile-users.md), [memory-outside-the-heap](memory-outside-the-heap.md), [sizing-memory](sizing-memory.md), [the-stand-in](the-stand-in.md), [earlier-scale](earlier-scale.md), [links](links.md), [reading-in-batches](reading-in-batches.md), [the-second-variants-in-a-cell](the-second-variants-in-a-cell.md), [gateway-costs](gateway-costs.md), [many-connections](many-connections.md), [idle-watchers](idle-watchers.md), [leaving-a-gateway](leaving-a-gateway.md), [load-generator](load-generator.md), [etcd-mapping](etcd-mapping.md), [one-flow-controller](one-flow-controller.md), [a-rating-that-is-too-high](a-rating-that-is-too-high.md) |
| **The variants** | [independence](independence.md), [specification](specification.md), [rules-2](rules-2.md), [unlisted-links](unlisted-links.md), [every-link-listed](every-link-listed.md), [specification-2](specification-2.md), [moving-to-specification-2](moving-to-specification-2.md), [moving-to-rules-5](moving-to-rules-5.md), [rules-6](rules-6.md), [following-moves](following-moves.md), [asking before `..`](asking-before-dotdot.md), [mounting from fstab](mounting-from-fstab.md), [moving-to-rules-6](moving-to-rules-6.md), [testing-plans-and-views](testing-plans-and-views.md), [variant-names](variant-names.md), [an LSM tree](variant-lsm.md), [Pebble](first-variant-pebble.md), [bbolt](first-variant-bolt.md), [SQLite](first-variant-sqlite.md), [Badger](first-variant-badger.md), [tables, for the second specification](variant-isam.md), [four-by-default](four-by-default.md), [B+ trees anew](variant-btree.md), [a log of pages](variant-pagelog.md) |
| **Built both ways** | [standbys](standbys.md), [timer-reports](timer-reports.md), [tallying-timers](tallying-timers.md), [overlapped-sync](overlapped-sync.md), [reads-outside-the-log](reads-outside-the-log.md), [checkpoint-interval](checkpoint-interval.md), [lateness-deadline](lateness-deadline.md) |
| **Looking for bugs** | [checker](checker.md), [simulator](simulator.md), [whole-machines](whole-machines.md), [separate-machines](separate-machines.md), [rare-failures](rare-failures.md), [old-failures](old-failures.md), [ci](ci.md), [long-outages](long-outages.md), [mutants](mutants.md), [model-check](model-check.md), [fuzzing](fuzzing.md), [independent-checks](independent-checks.md), [promise-checks](promise-checks.md), [a-liars-leeway](a-liars-leeway.md), [new-reader](new-reader.md) |
| **Running it** | [warden](warden.md), [custody](custody.md), [rearguard](rearguard.md), [giving-up-a-copy](giving-up-a-copy.md), [signed-replies](signed-replies.md), [duties](duties.md), [deployment](deployment.md), [versions](versions.md), [packaging](packaging.md), [turns](turns.md), [containment](containment.md), [a-program-for-the-nodes](a-program-for-the-nodes.md), [key-rotation](key-rotation.md), [leaving-a-gateway](leaving-a-gateway.md), [monitoring](monitoring.md), [mount](mount.md), [closing-early](closing-early.md), [contents-by-ranges](contents-by-ranges.md), [one-store](one-store.md), [one-save](one-save.md), [followers-leave](followers-leave.md), [bucket-faults](bucket-faults.md), [locks](locks.md), [an-inode-for-each-version](an-inode-for-each-version.md), [times-and-failed-saves](times-and-failed-saves.md), [misleading-output](misleading-output.md), [one-walker](one-walker.md), [archive-tools](archive-tools.md), [trash](trash.md), [backup](backup.md), [one-cut](one-cut.md), [backup-marks](backup-marks.md), [converting-backups](converting-backups.md), [recovery](recovery.md), [room-held-in-advance](room-held-in-advance.md), [committed-layouts](committed-layouts.md), [cache-leases](cache-leases.md), [mount-speed](mount-speed.md) |
| **Bugs** | One file for each in [bugs/](bugs/); [twin-machines](twin-machines.md), [permits-to-begin](permits-to-begin.md), [high-water-marks](high-water-marks.md), [naming-a-copy](naming-a-copy.md), [checking-a-copy-of-the-store](checking-a-copy-of-the-store.md), [what-a-view-was-shown](what-a-view-was-shown.md), [verify-findings](verify-findings.md), [lists-of-writes](lists-of-writes.md), [going-back](going-back.md), [undelete](undelete.md), [mount-against-a-disk](mount-against-a-disk.md), [a-mount-that-hears-no-syncfs](a-mount-that-hears-no-syncfs.md), [linux-checks-on-every-mount](linux-checks-on-every-mount.md), [rules-7](rules-7.md), [promise-checks](promise-checks.md), [cost-of-the-fixes](cost-of-the-fixes.md) |
| **Parts, history and safe defaults** | [rules-8](rules-8.md), [frozen-states](frozen-states.md), [dropping-old-releases](dropping-old-releases.md), [deposits-in-the-mount](deposits-in-the-mount.md), [put-says-whole](put-says-whole.md), [checking-a-bag](checking-a-bag.md), [undelete-and-parts](undelete-and-parts.md), [undelete-and-opened-directories](undelete-and-opened-directories.md), [undelete-and-missing-records](undelete-and-missing-records.md), [one-verdict](one-verdict.md), [undecided-names](undecided-names.md), [far-cursors](far-cursors.md), [a-mount-keeps-its-source](a-mount-keeps-its-source.md), [revocations-before-serving](revocations-before-serving.md), [one-host-however-it-is-spelt](one-host-however-it-is-spelt.md), [limits-attacked](limits-attacked.md), [sowing](sowing.md), [s3-model](s3-model.md), [cost-of-rules-8](cost-of-rules-8.md); [risky defaults](risky-defaults.md), with those of [the store](risky-defaults-of-the-store.md), [operations](risky-defaults-of-operations.md) and [monitoring](risky-defaults-of-monitoring.md) |
| **Not finished** | [what-remains](what-remains.md), [suspected-bugs](suspected-bugs.md), and the [known issues](../README.md#known-issues) |

Whoever changes a variant must not read the other variants' files here.
