# No demotion, and a leap after every word

This closes K29 and K30b (each but for a limit), K30d, O2c and O8a, and makes O2b and O11 proven limits.

## The problem

In a cell of three, the leader demoted a follower that was silent for 2 s, and then wrote a marker. A peer with that marker admitted a restarted monitor by itself.
But a marker describes the moment at which it was written, and its holder may be in the past: rolled back too (K29), or left over from before a recovery (O2c).
A demotion also left a quorum of two out of two. So two machines of three could be up with their disks and never serve, and a demotion that could not commit shut out a healthy monitor (O8a).
Three fixes had each added an exception: [O2](bugs/O2-admit-and-a-lost-disk.md), [O2a](bugs/O2a-a-log-from-before-a-recovery.md) and [O8](bugs/O8-a-demotion-that-cannot-commit.md).

| Option | Stale answers with no operator | One machine away, and another reboots | One returns as another fails |
|---|---|---|---|
| Demotion and markers | K29, O2c | serves | needs `recover` |
| A marker counts only if its holder is admitted ([tried](bugs/K29-what-a-power-cut-looks-like.md)) | O2c | serves, unless both reboot | needs `recover` |
| No demotion | none while one machine that held the write is not rolled back | needs `admit` | needs `admit` at most |

We chose the last. The cost falls on BACK4 and BACK9 of [the outside check](../test/blackbox/PROMISES.md). Four monitors do not pay it, so `deploy` advises four machines.
`admit_after` went too, since it gave the operator's word without knowing anything.

## Why it is safe

1. **Admission.** A monitor that starts is admitted on its warden's note, or by enough peers that every majority it was part of has another member among them, or on an operator's word.
   These rules are unchanged. One way in was removed, so every run of the new rules is a run of the old in which no leader found a peer absent.
2. **Old logs and old peers.** A monitor of the last release still believes a marker. So this release obeys a demotion exactly as that one does: from the moment that it is in the log until the promotion is committed, by both of the others.
   `admit` still cannot override it. A leader of this release promotes at once, which the old rules also allowed at any moment. It reads a marker as a plain demotion, so its own answers admit no old peer alone.
   In the model check any monitor may act by either release at any move (`rejoin/lastrelease_test.go`). It loses an entry if the demotion is ignored.
3. **A false word.** It can lose writes, but the first round that follows them is a leap. A leader that lacks a committed round was elected with the vote of a monitor that took the word, and that monitor votes only 200 terms past all that it knew of.
   The term is on its disk before the vote leaves. A leader leaps if its last round is over 100 terms back. If its leap is not committed, the next leader finds the same gap.
   A word that ends the wait for executors skips no term. That leader leaps too, and tells no follower that its log was checked until the leap is committed, so a successor must check again.
4. **The leap's date.** One of any two clocks is right. So the second lowest of the readings since the election is not before any lost round, and once two clocks have reached it, it has truly come.
   Three clocks do that at once. Two that are apart wait for that long, with an alarm.

Not covered: a leader of the last release does not leap after `admit`. And the gap is missed if the stale log gains a round from over 100 terms after any that the admitted monitor heard of, and still lacks later ones.

## What was run

| Check | Result |
|---|---|
| The model check | No violation in the 14 small models (6.6 million states), or in 6 of the 21 deep ones (90 million). The other deep ones were not run to their end. |
| The simulator | 300 seeds each of the plain storm, whole machines, more monitors and ruses passed. So did 800 with an operator, which made 114 leaps. |
| A cell of the last release's own programs, with `admit_after` and a demoted monitor, twice | Its monitors were upgraded under load, and promoted that one. After an `admit`, the last release's executors made the leap. No answer was wrong. |
| One machine returns as another fails, once | Writes resumed 3.6 s after `admit`. Before, they never did. |

## Where the leap is remembered

| Option | Why not |
|---|---|
| The flag `vouched` in clock readings, which existed | It is in memory. A restart between the word and the leap forgets it, and the leader may hear another follower first. |
| A file in the folder, passed on with each of Raft's messages | Every receiver must sync it before it answers, and someone must decide when it goes. |
| The term's high bits count admissions | Ordinary elections would cross the boundary, and a recovery's terms, which are its time, must stay above all. |
| A gap in the terms | Chosen. Raft already saves terms before votes and spreads them, and no format changes. |

## What no cell can do

A machine that is put back to a moment t holds what a power cut at t would have left. So each pair below looks the same to every program that can be asked.

| Limit | One history | The other | What the cell does |
|---|---|---|---|
| K29 | C is away, and A and B lose their power at t. All return. | A and B serve on, and both are put back to t. All return. | It serves, as it must in the first. Two rollbacks are past the faults covered. |
| O2b | All lose their power at t, and A stays away. | A and B serve on without C, B is put back to t, and A stays away. | It waits. On an operator's word it leaps and serves. |
| O11 | C is away, A and B lose their power at t, and B its disk. | B and C serve on after t without A. Then C is away, and B loses its disk. | It waits, or is recovered with `--accept-loss`. The second history has only one lost disk. |

## Recovery from a follower's log

A lost disk beside an absent machine now needs `recover`, which read a monitor's log only up to its saved commit index. A follower saves that with its next entry, so the last confirmed rounds lay beyond it.
`recover` now takes those too, the newest log's first. One that was never committed does no harm, since its clients were told that the outcome is unknown.
Our first plan treated them as any other round. But a deposed leader's rounds could then move the last seats, or make a longer true log look like a stale branch, and so hide a loss. They now lift no doubt.

## Every recovery leaps, and the monitors date it

`recover` wrote the leap itself, dated by its own clock or by the second latest of those gathered. With one machine lost, one slow clock decided (K30b).
The first leader of a recovered log now adds the leap, by the rule above, and the gathered clocks are gone. An import still has one clock, which is [a limit](bugs/K30b-a-slow-clock.md).
We first meant to use the round's own wall time. With two clocks that is the slower one, and after days switched off it is the old time until `accept-clocks`.

The leap also said whether anything seemed lost, so that feeds could go on ([K30c](bugs/K30c-a-recovery-that-stopped-every-feed.md)). Old copies of all the folders made that false (K30d).
Under rules 6 a feed steps over the gap, so the flag is gone. The cost is that until the switch, every recovery ends the feeds with `CURSOR_EXPIRED`.
An executor of this release would compute the last release's leap differently if it had that flag, so a recovery must end before an upgrade begins.

## Raft's contract

- `recover()` took any panic for a contradiction. Reading the library showed that only one contradiction panics: a heartbeat that commits past the log's end.
  For an append below its commit index, a follower answers with that index and compares nothing, so it acknowledged entries that it did not have. Both are now checked before Raft sees the message, and a panic ends the process.
- Validation of changes is on again, since only the withdrawal of a demotion needed it off. Each committed change is applied as a cancelled one, as the library documents.
- Two messages are still made by hand (`monitor/raftcontract.go`), and tests of the library alone pin what they do. We considered a new `RawNode` in their place, and did not build it:
  it must wait for the writes under way, and followers ignore its pre-vote until they have missed their leader for 0.4 s, at every start of one of five monitors.

## Wrong guesses

- That O8a would go with demotion. A campaign beside a hung disk also backed off for over 10 s. That wait now ends once a majority's disks are quick.
- That every accepted `admit` could skip terms. With the command given twice a second, the monitor with the shorter log kept outbidding the one that could win, and the simulator elected nobody in 3 seeds of 3.
  It now skips only if the word admits it or lowers its floor.
- That a leap which a leader proposes is judged like one that it inherits. Two challengers that agreed on it were seated, though neither could go on until its checkpoint was certified (`TestALiarAtTheLeapOnlyMakesTheCellWait`). Only a later round now proves a challenger.

## Attacked

A second reader went through the changes on paper. No cell of mixed releases was run for this.

**Broke.** The monitors' leap was stamped with the present, whereas `recover` had given it the last round's wall time. Executors take the state's age from that stamp, and a base above the line has nothing else to go by.
So after an import by a fast clock, two recoveries of the same folders got the same base. The leap keeps the last round's time again (`monitor.TestASecondRecoveryOfTheSameFoldersLeapsPastTheFirst`).
That alone dated the new leader's reign before the lost ones, and `collect` spared its garbage (`TestARecoveryDrawsNoNumberOfTheRoundsThatWereLost`). So the reign begins with the round after the leap.
A monitor of the last release names that reign differently, which can only make `collect` spare more.

With two clocks far apart, the leap waited and the leader refused every order, so an operator could not name the right clock. `accept-clocks MONITOR` now dates the leap (`monitor.TestALeapWaitsUntilTwoClocksAgree`).

**Held, by reading.** A demotion, a marker or a withdrawal that the last release left, also beside a move. An accepted round of a deposed leader, which `recover` takes only where no committed round follows.
The check for contradictions, which no true leader's append, heartbeat or snapshot trips.

**Found by reading, and [mended later](#the-two-that-were-found-by-reading).**

- A leader of the last release adds no leap to a log that this release recovered. So a cell that goes back before it has served again neither skips the lost numbers nor sets `lost_below`.
- `lost_below` is the line at the leap's date, as in the last release. Where the base is above the line, it does not cover the lost writes
  (K30f, `monitor.TestLostBelowCoversWritesThatWereAboveTheLine`). That test shows the monitors' figure, and runs no `collect`.

We first wrote that `collect` removes the lost writes' contents in both cases. By a further reading, [the check of reigns](bugs/R18c-collect-in-another-history.md) still spares them:
a recovery forgets every earlier reign, and after `admit` a confirmed save has left a trace from beyond its reign's end.

## The two that were found by reading

**K30f.** `collect` had two ways to spare a lost write's contents, by number and by reign, and the monitors cannot know the number.

| Option | Verdict |
|---|---|
| Two seats report the base after the leap | A new message, a vote on it, and no figure after each election or beside the last release's executors. |
| The monitors track a bound from the import on | Cells that the last release imported have none. |
| Every leap forgets the earlier reigns, as a recovery already did | Chosen. `collect` no longer looks at the number, and needs no trace of the lost write. |

`lost_below` stays in the status as the highest number, which is true and says only that writes may have been lost. That alone passes K30f's test, so `TestAnAdmissionForgetsEveryEarlierReign` checks the mechanism.

**Going back before the leap.** The last release cannot be taught to leap, so it must refuse, and only until the leap, since a cell may go back until it is switched.
A record of an unknown kind would stay in the log until its segment went. But that release also refuses a snapshot whose rules it lacks, and reads only the latest. So a recovered log of rules 5 begins with a snapshot that says 1005.
Our first draft marked only rules 5, and the real test failed once in seven runs: a cell with no certified checkpoint is recovered from the first state, which says 4. That is now 1004.
We first left it to the next compaction to replace that. The test's cell had none in 30 s, and a cell that is short of executors may never have one. So the log now begins with an empty entry, at which each monitor saves the true snapshot once it has applied the leap.
`TestTheReleaseOfRules5RefusesARecoveredCellUntilItHasLeapt` runs that release's own programs, before the leap and after it.
