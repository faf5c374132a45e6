# The simulator, and the bugs that it found

`internal/lab/sim` runs the real monitors, voters and executor hosts in simulated time. Figures are from
a shared, busy machine: a seed covers about 25 simulated seconds and costs about 0.75 s of one core. Five
hundred seeds reached 95% of the statements of the core.

    ledgerline-lab simulate --seed N     one seed's trace
    make simulate                        20,000 seeds
    make mutants                         plant each bug, and demand that it is caught

## Choices

- **A job is a coroutine**, so a sync takes simulated time, and a crash can fall between a write and its
  sync.
- **An oracle, not a history checker.** The simulator sees every message, so it executes each round on a
  model of its own as the round is handed out. Each reply is compared with that as it is released, and each
  store with it at every checkpoint. A violation is reported at its cause, not at the end of the run.
- **Every ejection and every exit needs a cause** among the faults done to that node. A monitor's
  isolation, a 300 ms pause and a stall of the only machine excuse nobody.
- **Each run draws a few kinds of fault** and repeats them. A third of the runs go on to a *siege*: one node is
  lost for good while a variant lies throughout, and the cell must serve on. That found bug 5.
- **Three seams in the core**, none a switch: a peer's key is an interface, the disk says how large a
  segment is, and the cell how large a range is. The core needed no change to replay exactly.

## Bugs

A seed names a run only at the commit before its fix: any change to the core shifts what follows.

| | Seed | Symptom | Cause | Fix |
|---|---|---|---|---|
| 1 | 18 | An executor panicked. | After 10 s without a leader, the keeper looked for peers in a view that it did not have. | Wait for a view. |
| 2 | 25 | Three healthy seats were ejected at once. | The leader heard them and they did not hear it. It only asked whether it heard them. | A seat that keeps asking for a round already sent is out of touch, and with two such the leader steps down. |
| 3 | 114 | A store overtook its machine. | Seated twice in one life, an executor took its first tenure's checkpoints for the new machine's. | The keeper notes how far this machine has come. |
| 4 | 330 | Seven rebuilds from two actives had not ended after 45 s. | Each source served whoever asked first, and a range needs both. | Sources draw the same lots. |
| 5 | 87 | No write for 7 s, with one liar and one seat paused. | The fix for 2 took two seats that voted, but differed, for out of touch. The lead changed hands before any leader had waited 2 s. | A seat that votes is in touch. |
| 6 | 428 | All seats stayed empty for good. | The actives' stores stalled and they died. Nobody was within 12 checkpoints, though the log reached every copy. | With too few current copies, seat any that the log can bring forward. |
| 7 | 428 | The same. | On starting, an executor dropped all the checkpoints that it had made after the first without a certificate. | Keep them all. |
| 8 | 1897 | A healthy successor was found late. | Nobody fetched from an active whose store was six checkpoints behind, although it held the later ones. | Ask it. |
| 9 | 8* | Rounds that seats had received were replaced. | A monitor that had lost its disk went by the seats' journals, which slow syncs held back. | Seats report the furthest round received. |
| 10 | 80* | **Confirmed writes were undone.** | A monitor leapt 65,536 terms twice, and was rolled back. Its next leap fell short of the forgotten one, so a peer with a higher term and a shorter log later won. | Leap to the time of day in microseconds, and elect no log shorter than the seats'. |
| 11 | 93 | Two healthy seats were ejected. | As in 2, but no other monitor could do better, so the leader stayed and found them silent. | A seat that is asking for the round is not silent. |

\* With every fault a forgetful monitor; for 10, the departing monitor was also cut off from the executors.
The oracle saw 10 only as a cell that never recovered, and now checks the round that each new leader starts
from. Its fix leans on the time of day: if that monitor's clock is wrong as well, only the second half helps.
The fix for 6 alone cures seed 428. That for 7 shifts the run before it goes wrong, so no replay shows it.

## Dropped rounds

This section is history. The rule that dropped rounds [has been replaced](coming-back.md), and the oracle excuses no drop any more.

A round can be committed by two monitors and reach no seat, because the leader is cut off from the seats
and from the third monitor. If the second monitor then loses its disk and the leader goes away, the other two
go on without that round, as the rule of "one peer and all three seats" allows. No client has been answered
from it, but an ordered round is dropped, and the oracle called that a violation: it did in 11 of 200 seeds
with that fault forced. The danger was that a delivery which a cut had held back might still reach two seats,
and be answered, after they had reported their heads. That is now fenced: a seat counts for the survey only once
it has lost its leader and taken a new subscription, and a leader sends nothing under a subscription until it
has committed a round proposed after it. What remains is that the round is dropped, unanswered; only waiting for
both peers would keep it. The storm has no strike aimed at this.

It does happen by chance, and those seeds failed. On fe93b9b three of seeds 2,601 to 4,600 did; on 2167347 none of the same
2,000, and on 4b95436 none of 2,000 others. In each, one monitor had lost its disk and the other that held the rounds was away.
Logging every seat's replies showed that no two had answered a dropped round, so no client was told of one.

| Seed | Rounds dropped | Why no seat could say so |
|---|---|---|
| 2991 | 25 | Only one had executed them, and it was wiped. |
| 3197 | 28 | None had received them. |
| 4422 | 7 | Nothing in them was answered, and a power cut took them from the journals. |

The oracle now allows such a drop and no other, and follows the cell past it. That showed two bugs, which
[independent-checks.md](independent-checks.md#forgetful-monitors-and-a-days-changes) describes.

Not simulated: overload, the operator's `trust`, the real variants, the real warden and links (the
simulator follows their rules), and anything that takes a minute, such as a straggler's checkpoints being
forgotten.

## Where the simulator itself was wrong

- With ranges of 600 bytes, retry records grew faster than a resync could copy them. Clients now reuse their
  retry slots, which keeps the state in proportion.
- It bounded a log's bytes, but one snapshot with a hundred ejections is larger than four of its tiny
  segments. It bounds the number of segments instead.
- It demanded a full pool of a cell that rotated faster than it could rebuild. Rotation now stops 15 s after
  the faults.
- The storm's last fault could fall in the siege, which promises only one.
- Its last look at a siege came after the end, and took for a breach of P5 the 10 ms in which the lead
  changed hands for a monitor that had just returned (seed 1268).

## Planted bugs

These are the [mutants](mutants.md) that the simulator itself must catch, by a rule that each names.
`make test` runs two. The seeds are those that first caught each.

| Bug | Seed | Rule that it broke |
|---|---|---|
| Release on one reply | 3 | P2 |
| Reply before the sync | 2 | P1 |
| A read from an older round | 21 | P3 |
| A variant acting on its own timer | 2 | P2 |
| One variant counted twice, in a digest's majority | 1 | No healthy executor is ejected |
| One variant seated twice | 1 | The seats hold different variants |
| A lost retry record | 3 | A request takes effect once |
| An unverified checkpoint | 20 | P4 |
| An unverified range | 118 | P4 |
| A refusal in place of an unknown outcome | 7 | An error tells the truth |
| Lease time from the fastest clock | 12 | No lease ends early |
| No survey | 32 | P1 |
| A journal that is never trimmed | 6 | The cell returns to full health |
| A preview taken without its hash, after a new leader overruled it | 42 | P2 |

The unverified range survived the first 200 seeds, since a liar seldom served a resync. A strike that
arranges just that was added.

## A false ejection that outlived its seed

While the check of the log was being mended, one seed ejected a healthy successor as late. Both other seats, and the
executor that it had replaced, were cut off from it, so nobody could give it the checkpoint that it was to start from.
It kept its data, and no answer was wrong. Later changes shifted the schedules and the seed passed again with nothing fixed.
It is now a scripted scenario, and the cure was the rule that [a live seat is only overtaken](overtaking.md).

Seed 2526 later showed a neighbour of it, which is fixed. A leader that could hear the executors but not reach them seated a successor,
which never learned of its seat and so asked for no round. Only such a request had counted as a sign that the leader was cut off,
so the leader ejected one successor after another. An executor now says when it hears no leader, and the leader hands over.

## A false ejection that was the oracle's

One seed in 3,000 cut a gateway's way out to all executors, and left the way in. Old links then work for 3 s more, but no new one can be made. An executor restarted, was rotated into a seat,
and was overtaken with its data for the replies that it owed that gateway. The oracle excused nobody for a gateway's isolation. But the gateway heard two variants and not the third,
just as with a liar that does not dial, which [must lose its seat](duties.md). The oracle now excuses exactly that executor, as it does when the same one link is cut.

Another seed in 3,000 confirmed no write for 7 s beside a hung gateway. The other gateway was well, but all five simulated clients had drawn the hung one three times running.
They now try another after a time-out, as the client library does, and the limit is unchanged.
