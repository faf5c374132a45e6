# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice, and
what went wrong. Figures from a "shared" or "busy" machine are good for proportions only;
[PERFORMANCE.md](../docs/concepts/PERFORMANCE.md) has the ones to quote.

| Topic | Files |
|---|---|
| **The design** | [design-family](design-family.md), [mechanisms](mechanisms.md), [ordering-and-reads](ordering-and-reads.md), [volumes](volumes.md), [sessions-by-cell](sessions-by-cell.md), [signed-replies](signed-replies.md), [duties](duties.md), [containment](containment.md) |
| **Time** | [time-and-entropy](time-and-entropy.md), [wall-time](wall-time.md), [time-in-doubt](time-in-doubt.md), [stamps-ahead-of-proof](stamps-ahead-of-proof.md), [lease-time-in-a-slow-cell](lease-time-in-a-slow-cell.md) |
| **Leaders and elections** | [the-fittest-monitor-leads](the-fittest-monitor-leads.md), [harmless-elections](harmless-elections.md), [followers-leave](followers-leave.md), [a-lost-site](a-lost-site.md), [a-slow-leader-gives-way](a-slow-leader-gives-way.md) |
| **Monitors that come back** | [coming-back](coming-back.md), [no-demotion](no-demotion.md), [stale-logs](stale-logs.md), [high-water-marks](high-water-marks.md), [twin-machines](twin-machines.md), [permits-to-begin](permits-to-begin.md), [lives](lives.md), [revocations-before-serving](revocations-before-serving.md) |
| **Seats and copies** | [overtaking](overtaking.md), [keeping-the-pace](keeping-the-pace.md), [seats-on-slow-machines](seats-on-slow-machines.md), [votes-that-last](votes-that-last.md), [resync](resync.md), [bulk-transfers](bulk-transfers.md), [rebuilds-beside-the-load](rebuilds-beside-the-load.md), [absence](absence.md), [custody](custody.md), [rearguard](rearguard.md), [giving-up-a-copy](giving-up-a-copy.md), [four-by-default](four-by-default.md) |
| **Built both ways** | [standbys](standbys.md), [timer-reports](timer-reports.md), [tallying-timers](tallying-timers.md), [overlapped-sync](overlapped-sync.md), [reads-outside-the-log](reads-outside-the-log.md), [checkpoint-interval](checkpoint-interval.md), [lateness-deadline](lateness-deadline.md), [a-standing-challenger](a-standing-challenger.md) |
| **Speed: measurements** | [against-the-release](against-the-release.md), [earlier-benchmarks](earlier-benchmarks.md), [one-machine](one-machine.md), [where-a-request-waits](where-a-request-waits.md), [what-faults-cost](what-faults-cost.md), [cost-of-the-fixes](cost-of-the-fixes.md), [cost-of-rules-8](cost-of-rules-8.md), [the-second-variants-in-a-cell](the-second-variants-in-a-cell.md), [load-generator](load-generator.md), [etcd-mapping](etcd-mapping.md) |
| **Speed: a request's path** | [previews](previews.md), [checkpoint-turns](checkpoint-turns.md), [the-seats-host](the-seats-host.md), [wake-ups](wake-ups.md), [paying-for-work](paying-for-work.md), [a-slower-beat](a-slower-beat.md), [a-beat-that-follows-the-cell](a-beat-that-follows-the-cell.md), [one-intake](one-intake.md), [outside-the-variants](outside-the-variants.md), [links](links.md), [reading-in-batches](reading-in-batches.md), [gateway-costs](gateway-costs.md) |
| **Speed: disks and memory** | [shared-disk](shared-disk.md), [logs-go-first](logs-go-first.md), [smaller-logs](smaller-logs.md), [memory-outside-the-heap](memory-outside-the-heap.md), [sizing-memory](sizing-memory.md), [variant-btree-at-size](variant-btree-at-size.md) |
| **Speed through faults** | [cold-successors](cold-successors.md), [stores-stay-warm](stores-stay-warm.md), [a-cold-successor](a-cold-successor.md), [the-successor-comes-first](the-successor-comes-first.md), [tail-after-overtaking](tail-after-overtaking.md), [leaving-a-gateway](leaving-a-gateway.md) |
| **Overload** | [overload](overload.md), [admission](admission.md), [starvation](starvation.md), [waiting-for-the-slowest](waiting-for-the-slowest.md), [one-flow-controller](one-flow-controller.md), [refusals-that-feed-themselves](refusals-that-feed-themselves.md), [a-rating-that-is-too-high](a-rating-that-is-too-high.md), [one-brake](one-brake.md), [replies-that-fill-the-links](replies-that-fill-the-links.md), [hostile-users](hostile-users.md) |
| **Scale** | [full-size](full-size.md), [twelve-cells-through-faults](twelve-cells-through-faults.md), [earlier-scale](earlier-scale.md), [the-stand-in](the-stand-in.md), [sowing](sowing.md), [machines-without-a-node](machines-without-a-node.md), [many-connections](many-connections.md), [dialling-on-use](dialling-on-use.md), [idle-watchers](idle-watchers.md) |
| **The specification** | [specification](specification.md), [rules-2](rules-2.md), [specification-2](specification-2.md), [moving-to-specification-2](moving-to-specification-2.md), [unlisted-links](unlisted-links.md), [every-link-listed](every-link-listed.md), [moving-to-rules-5](moving-to-rules-5.md), [rules-6](rules-6.md), [moving-to-rules-6](moving-to-rules-6.md), [rules-7](rules-7.md), [rules-8](rules-8.md), [far-cursors](far-cursors.md) |
| **The variants** | [independence](independence.md), [variant-names](variant-names.md), [testing-plans-and-views](testing-plans-and-views.md), [variant-lsm](variant-lsm.md), [variant-btree](variant-btree.md), [variant-isam](variant-isam.md), [variant-pagelog](variant-pagelog.md), [first-variant-pebble](first-variant-pebble.md), [first-variant-bolt](first-variant-bolt.md), [first-variant-sqlite](first-variant-sqlite.md), [first-variant-badger](first-variant-badger.md) |
| **The mount** | [mount](mount.md), [mount-speed](mount-speed.md), [mount-against-a-disk](mount-against-a-disk.md), [cache-leases](cache-leases.md), [locks](locks.md), [closing-early](closing-early.md), [one-save](one-save.md), [lists-of-writes](lists-of-writes.md), [an-inode-for-each-version](an-inode-for-each-version.md), [what-a-view-was-shown](what-a-view-was-shown.md), [times-and-failed-saves](times-and-failed-saves.md), [merging-mtimes](merging-mtimes.md), [following-moves](following-moves.md), [asking-before-dotdot](asking-before-dotdot.md), [mounting-from-fstab](mounting-from-fstab.md), [a-mount-keeps-its-source](a-mount-keeps-its-source.md), [a-mount-that-hears-no-syncfs](a-mount-that-hears-no-syncfs.md), [linux-checks-on-every-mount](linux-checks-on-every-mount.md), [deposits-in-the-mount](deposits-in-the-mount.md) |
| **The content store** | [one-store](one-store.md), [contents-by-ranges](contents-by-ranges.md), [bucket-faults](bucket-faults.md), [checking-a-copy-of-the-store](checking-a-copy-of-the-store.md) |
| **The tree commands** | [archive-tools](archive-tools.md), [one-walker](one-walker.md), [going-back](going-back.md), [naming-a-copy](naming-a-copy.md), [put-says-whole](put-says-whole.md), [checking-a-bag](checking-a-bag.md), [verify-findings](verify-findings.md) |
| **The trash** | [trash](trash.md), [trash-under-load](trash-under-load.md), [undelete](undelete.md), [undelete-and-parts](undelete-and-parts.md), [undelete-and-opened-directories](undelete-and-opened-directories.md), [undelete-and-missing-records](undelete-and-missing-records.md) |
| **S3 and the audit log** | [s3-front-end](s3-front-end.md), [s3-model](s3-model.md), [parts-are-contents](parts-are-contents.md), [the-audit-log](the-audit-log.md), [promises-of-s3-audit-and-receipts](promises-of-s3-audit-and-receipts.md) |
| **Running it** | [warden](warden.md), [a-program-for-the-nodes](a-program-for-the-nodes.md), [deployment](deployment.md), [committed-layouts](committed-layouts.md), [one-host-however-it-is-spelt](one-host-however-it-is-spelt.md), [key-rotation](key-rotation.md), [room-held-in-advance](room-held-in-advance.md), [contents-leave-the-reserve](contents-leave-the-reserve.md), [damage-by-its-cause](damage-by-its-cause.md), [scheduled-upkeep](scheduled-upkeep.md), [monitoring](monitoring.md), [one-verdict](one-verdict.md), [misleading-output](misleading-output.md), [fullness-in-the-console](fullness-in-the-console.md) |
| **Releases and upgrades** | [packaging](packaging.md), [versions](versions.md), [turns](turns.md), [frozen-states](frozen-states.md), [dropping-old-releases](dropping-old-releases.md), [dropping-rules-7](dropping-rules-7.md), [rules-9](rules-9.md) |
| **Backups and recovery** | [backup](backup.md), [cells-side-by-side](cells-side-by-side.md), [one-cut](one-cut.md), [backup-marks](backup-marks.md), [converting-backups](converting-backups.md), [recovery](recovery.md), [undecided-names](undecided-names.md) |
| **Safe defaults** | [risky-defaults](risky-defaults.md), [risky-defaults-of-the-store](risky-defaults-of-the-store.md), [risky-defaults-of-operations](risky-defaults-of-operations.md), [risky-defaults-of-monitoring](risky-defaults-of-monitoring.md) |
| **Looking for bugs** | [checker](checker.md), [simulator](simulator.md), [simulating-slow-machines](simulating-slow-machines.md), [whole-machines](whole-machines.md), [separate-machines](separate-machines.md), [rare-failures](rare-failures.md), [old-failures](old-failures.md), [ci](ci.md), [long-outages](long-outages.md), [mutants](mutants.md), [model-check](model-check.md), [fuzzing](fuzzing.md), [independent-checks](independent-checks.md), [promise-checks](promise-checks.md), [a-liars-leeway](a-liars-leeway.md), [limits-attacked](limits-attacked.md) |
| **The manual** | [words](words.md), [the-manual](the-manual.md), [task-pages](task-pages.md), [new-reader](new-reader.md) |
| **Bugs that were mended** | One file for each in [bugs/](bugs/) |
| **Not finished** | [what-remains](what-remains.md), [suspected-bugs](suspected-bugs.md), [seen-once](seen-once.md), and the [known issues](../docs/KNOWN-ISSUES.md) |

Whoever changes a variant must not read the other variants' files here.
