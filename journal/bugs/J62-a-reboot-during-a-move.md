# J62: a reboot during a monitor's move needed `admit`

**Found by** a run of `test/blackbox/machines` with three monitors on five machines.

**How it showed.** One monitor's machine was switched off 0.2 s after another's move was committed. With all machines back, the cell waited for `admit`.

**Cause.** The old copy was stopped as the layout was committed, but the succession was proposed only once the leader met the successor. Between the two, neither copy could help to admit the one that had rebooted, and without that one no succession could be committed.

**Fix.** The leader takes the committed layout for a meeting with the successor, once a majority of monitors that stay holds that layout. If it is to move itself, it hands the lead over. Monitors tell wardens of the layout only when the succession is committed. The rules of package `rejoin` are unchanged: its model lets a meeting happen at any time.

**Cost.** None in the usual case: the change of term comes before the successor's start, and not after it.

**Test.** `monitor.TestACellNeedsNoOperatorIfMachinesRebootAsAMonitorMoves`.

**Still open** for the time of one commit. A succession that is in a log, and not known to be committed, bars the old copy and does not yet let the new one in. A peer that reboots just then would need the word of both, which the gate cannot take. `monitor.TestARebootWhileASuccessionIsPendingNeedsNoOperator` shows it.

Letting the old copy be that peer's witness is unsafe. The peer may have led, committed the succession, and then committed more with the successor, all unknown to the other two. With its disk rolled back, they would admit it without those writes.
Only the instance that proposed the succession can know that nobody has committed it, and a reboot of its machine ends that knowledge.

**Attacked.** Machines were drained in turn for four minutes under writes, while machines were paused, and wardens, nodes and `--apply` were killed. Every change ended, and no confirmed write was lost. A layout that gets no succession stays hidden, and blocks all later ones ([RX2](RX2-a-move-beside-a-dead-monitor.md)).
