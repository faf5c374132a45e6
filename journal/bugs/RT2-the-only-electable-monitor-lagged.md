# RT2: the only monitor that reached a majority lacked entries

**Found by** independent testing of [the new leadership](../followers-leave.md).

**How it showed.** One machine of four was away. The leader lost both its links, and one came back. Nobody was elected until the other did.

**Cause.** The old leader had the longest log, and reached no majority. The monitor in the middle reached one, but was refused the old leader's vote. The third monitor can be the longer one too, if its link was the last to break.

**Fix.** A monitor that has had no leader for a second sends a candidate the entries that it lacks, with its refusal of the pre-vote (`monitor/lend.go`). The candidate takes them only at the end of its log, and only while it has no leader and counts no votes.
Its log stays the beginning of some leader's. It drops nothing, acknowledges nothing and learns of no commit. Earlier releases ignore the entries, and cells of three monitors send none.

| Not taken | Why |
|---|---|
| The old leader votes as if its log ended at its last commit. | It does nothing where the third monitor has the longer log, or after a restart. |
| The monitor in the middle relays Raft's messages. | The rules on rolled-back disks go by who is at the other end of a link. |
| The candidate also gives up entries that differ. | A leader of its term may still count on them. |

**Cost.** None while a cell has a leader. The exhaustive model of package `rejoin` has no such step.

**Its limits.** Nothing is sent to a candidate whose log has parted from the voter's, or ends before the voter's begins, nor to a monitor that may not stand after a reboot. Each takes a further fault, and the cell then waits for a link as before. These were read, and not run.

**Test.** `sim.TestTheOnlyMonitorThatReachesAMajorityIsElectedThoughItLags`, `monitor.TestLentEntriesLengthenALogAndChangeNothingElse`.
