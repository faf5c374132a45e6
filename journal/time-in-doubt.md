# Writes are refused while time is in doubt

**The problem.** A retention for a period begins at its round's wall time, so a write that is dated in the past is protected too briefly. That happened after a
pause of virtual machines ([O5a](bugs/O5a-a-true-step.md), 60 hours in its test), after a night switched off beside a stopped clock and an absent monitor (O5b, 12 hours), and
beside a crawling clock ([P12](bugs/P12-one-bad-clock-of-two.md), without bound). The leader tried to tell a false step from a true one by whether it had seen it happen, and no reading shows that.

| Option | Verdict |
|---|---|
| Date by the latest clock | One that is 20 years fast locks files for 20 years more. |
| Refuse only writes that begin a period | It needs new rules in every variant, and other dates stay wrong. |
| Refuse whenever the only two clocks differ | Safe, but a clock that is known to be wrong then stops writes at each restart of another monitor. |
| Trust a monitor that heard an undoubting leader in the last minute | A crawling clock never raises the doubt, so the leader and the monitor vouch for each other for ever. A probe that waited in a socket through a pause fools it too. |
| Each monitor reckons the time from its last confirmation | Chosen. |

## The rule

A monitor *bears out* the cell's time if its time of day, or its reckoning, is at most a minute ahead of it. Writes other than renewals and keepalives are refused
unless two monitors bear it out and no step is withheld. The rule has no memory, so it ends as soon as the clocks are set or the third monitor returns.

A monitor's *reckoning* is the wall time of its last confirmation, plus its own elapsed time since, suspensions included. For a confirmation, the leader notes each monitor's elapsed time, and
waits until two times of day that were read *afterwards* are at most 5 s ahead of the cell's. It then tells each monitor that wall time, with the elapsed time that it had noted.

## Why it is safe

At most one machine's clocks are wrong, so of any two monitors one is right.

- A confirmation is true. A right clock was read after the noted moment, and was at most 5 s ahead. It names that moment, so no delay makes it false. One that reaches a later life of the monitor can only make the reckoning too late, which refuses.
- So a right monitor's reckoning is at most 5 s behind the true time, apart from its oscillator's drift. Reckonings never confirm, so that error does not add up.
- If two monitors bear the cell's time out, one is right, and the cell was at most 65 s behind when that one was read. A reading counts for 256 probes, or 1.3 s.
- A write is admitted only on readings that are [fresh as of its arrival](#each-write-is-dated-as-of-its-arrival).

With three monitors answering, wall time follows the second-highest clock, so two always bear it out, whatever the third does. If the wrong clock answers before a right one, writes wait up to 0.3 s for that one and are not refused.

## The operator's word

`accept-clocks MONITOR` is taken only during a doubt. That clock then counts as two, and wall time follows it. A single step would not do, since a crawling clock would bring the refusal back each minute.
The word ends when that clock leaps ahead, falls silent or agrees with another, and with the leader's term, so it cannot cover a later fault. It does not touch lease time, so a wrong word ends no lease early.

## Costs and limits

- A cell on one machine takes no writes while its clock is over a day ahead.
- With a monitor away, writes stop if another's machine reboots with its clock over a minute ahead, or if its monotonic clock gains a minute. Each looks exactly like time that passed while the other clock stood still. Setting the time of day of a running machine stops nothing.
- Leases still end late beside a crawling clock, for the reason that P12 gives.
- The rounds no longer record a jump. A monitor of the last release has no reckoning and is sent no word that it could vouch by, so a mixed cell can only refuse more.

## Attacked

Simulated monitors ran 250 random histories of 14 events: steps of one clock by 6 s to a year, a monitor cut off or back, power cuts, and pauses of all machines.
No write was refused while all three answered, so nothing latched. Two real cells that were stopped for 70 s took a write at once, one of them with a follower still stopped.

**A leap of the wrong clock hid a true one.** All clocks shared the bound of one new reading in 1.3 s. If the machines were paused within that time, the leader dated the next writes by the old time, 60 hours ago
in `TestALeapOfTheWrongClockHidesNoPauseOfTheMachines`. Each clock then got its own bound.

Two windows of one round trip remained. If the wrong clock is the leader's own and has just leapt, it hides a pause as one that stands still does.
And a pause of under a minute is no leap, so a cell that was nearly a minute behind can date a write two minutes back.
Both were reproduced: O5c by 60 hours, and O5d by 110 s. Neither is a limit, since a leader could have the clocks read between each write's arrival and its round, at a round trip for every write.
Two smaller mends were rejected by reading. Without a bound on the leader's own leaps, its clock could stop the cell. If a pause of seconds counted as a leap, it would use up that bound and so widen O5c.

## Each write is dated as of its arrival

Both bugs came from one choice. A leap stopped *all rounds* until the clocks were read again, so leaps had to be large and rationed, and whatever the ration hid was misdated.

Now only the write waits. It is admitted at once if two monitors bore the time out in answer to some probe, and since that probe:

- the leader's time of day and its elapsed time have each moved by at most 1.3 s;
- no monitor's clock was seen to step by more than that;
- and the clock of the write's gateway, which each submission carries, is at most a minute ahead of the cell.

Otherwise it waits until two monitors bear the time out in answer to a probe that was sent after it arrived, or is refused if they do not. A clock that keeps leaping then costs each write two ticks and a round trip, and stops nothing.
So the ration, the dropping of readings and the special case for a suspension are gone. A sound cell pays a few readings of a clock for each submission (`TestAWriteWaitsForNoReadingWhileTheClocksAreSound`).

| Case | Misdated before | Now |
|---|---|---|
| O5c, the leader's clock has just leapt | 60 h | refused until the step is accepted |
| O5d, a short pause of a cell that is behind | 110 s | within the 67 s that are promised |
| The leader's clocks stand still, and the gateway's do not | 2 h | under 1 s |
| Both stand still (O5e) | 2 h | under 1 s |

**O5e.** Take a gateway on the leader's machine. In one history nothing happens. In the other every machine is paused, and that machine's clocks stand still. Until a message comes from another machine, it has the same state and the same inputs in both.
So it gives a write the same date in both, unless it always waits for such a message. We first listed this as a limit, but it binds only a program that dates a write without that wait, so it was a bug.

| Option for O5e | Verdict |
|---|---|
| Every write waits for new readings | It closes O5e, and `Clock.IsCurrent` need only return false. But it adds a round trip to every write of a sound cell. Not measured. |
| Only writes that begin a period wait | Our first plan. But a vault's retention runs from a file's ctime, so any write may begin one, and a gateway cannot tell which. |
| Followers refuse a round that is dated too far back | The round is already in the leader's log. With one monitor away, only that log can win an election, so the round is committed all the same. |
| The gateway's clock as a witness | Chosen. It costs nothing, and covers every gateway on another machine. One that is ahead only makes writes wait. |
| Only writes through a gateway on the leader's machine wait | Chosen for the rest. Every write is then dated on the word of two machines' clocks, read after it arrived. A cell whose monitors share one machine has no second clock to ask, and waits for nothing. |

That wait was two ticks and a round trip. Under rules 6 it is one round trip, since the answer to a [check of the lead](reads-outside-the-log.md) bears the follower's time.

A second reading found that the last release's gateway, which sends no time, counted as a witness during an upgrade, and a write was dated 2 h back. Its writes now wait too (`TestAGatewayThatTellsNoTimeIsNoWitness`).
