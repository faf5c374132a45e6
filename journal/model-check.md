# Checking the rules for seats, votes, tie-breaks and trimming

The judge, the voter and the clock were written without tests of their own. Faults on real processes
reach the common orders of events, but hardly an order given between a proposal and its commit.

The figures and bugs below are the first judge's. [The second](overtaking.md) keeps the search, with three more games: the liar's copies as challengers,
a liar that pays its debts late and must lose its seat in 5 s, and the entries of the old rules. The referee also holds it to the invariants of package `seating`,
and finds fifteen weakenings (`weakened_test.go`). Breaking a link no longer excuses anything.

## The search

A Spin model would be a second copy of the rules, free to drift from the first, so none was written. The
search (`internal/core/monitor/control/model_test.go`) drives the real judge and state, with puppets for
executors and wardens. It tries every order of 8 to 10 moves, breadth first, replays each path from the
start, and hashes all that the judge can reach to know a state again. Moves are commands of the
transcripts in `testdata`, so a counterexample can be pasted there.

Every copy of one variant lies alike. A referee that knows the truth requires that:

- the seats hold different variants, and only Wrong or Dead empties a second one;
- no round is settled and no checkpoint certified by one variant, and no honest executor is found wrong;
- the log is trimmed only behind a checkpoint on two honest disks, and no successor needs what is trimmed;
- no copy is wiped, unless it was wrong, without two variants left to rebuild it;
- from every state, rounds are settled and checkpoints certified again within 6 s while the liar lies on.

| Model | `make test`: moves, states | `make model-check`: moves, states |
|---|---|---|
| votes | 4, 3,147 | 6, 121,872 |
| changing seats | 4, 1,499 | 6, 38,206 |
| trimming | 3, 306 | 5, 7,045 |
| rotation | 4, 817 | 6, 13,252 |
| wiping | 4, 1,512 | 6, 22,221 |

They take 4 s and 118 s on a shared, busy machine.

## Weakened rules

`make model-check` also compiles the judge with one rule broken at a time, laid over the source with
`go test -overlay`, and requires the quick search to find it.

| Weakened | Found | After |
|---|---|---|
| One variant votes twice | a round settled by one variant | `C: work lying; round; A: crash; skip 2s` |
| One variant attests twice | a false certificate | `A: work honest; A: crash` |
| Blame with two actives | an honest executor found wrong | `A: crash; skip 2s` |
| Trim on the liar's word | one honest disk holds the checkpoint | `a1: work honest; A: crash` |
| Trim with no disk to spare | the same | the same |
| Seat any variant | one variant in three seats | `round` |
| No tie-break | the cell is wedged | `A: crash` |
| Empty a second seat at will | a second seat emptied | `skip 2s; skip 2s` |
| Wipe with one variant left | nothing to rebuild from | `b1: rebuild; a b: damaged; a: crash` |

This checked the checker too. "No disk to spare" went unnoticed at first, because a puppet with a stuck
store sent no status, and so was never counted as a holder. Another weakening, counting copies that are
about to be wiped, also went unnoticed and is not in the list: in that model the rule about second seats
stops the same orders.

## Bugs

Most were suspected from reading the code, and then shown by a test before they were fixed.

| Bug | Shown by | Fix |
|---|---|---|
| **Lease time could run a third fast**: 80 s in a minute, with the leader's clock racing and each follower missing every third probe in turn. A clock that missed a probe was pegged to lease time after the step, and so counted part of that step again. | That rhythm, by hand. The property test failed too, by 0.3 ms. | Peg before the step, and keep 1 ms of the grace for rounding. The same rhythm now gives 40 s: late, never early. |
| **One variant in two seats.** A second `rotate`, given before the first was committed, changed whose seat the understudy took. | `a1: rotate; propose; b1: rotate; run 200ms` | The order is kept apart from the rotation under way. |
| **The last copies wiped together.** Each could be spared, given the others, which the same round wiped. | `a b: damaged` | A copy about to be wiped is no source, and a node that has started again is not damaged. |
| 3 s of a full or failing disk counted as three crashes, and all nine executors were wiped. | `TestEveryDiskFailsAtOnce`, in its log | Such an exit has its own status, and counts only after about a minute. That test now logs 11 ejections as dead, and none as damaged. |
| Two orders from an operator emptied two seats. | `a: rebuild; B: eject` | The second is refused. |
| An order was carried out although its standby had died meanwhile. Reading had missed this one. | `b1: rebuild; round; a: rebuild; a2: crash` | It is checked again, and lapses. |
| By naming an old round, a liar made the gateway give up on the third seat after 100 ms. | `internal/voter/testdata/hostile.txt` | A seat is awaited if it owes a ballot for any round named. |
| A ballot for a round in which its sender had no seat shielded its false answer to a probe. | the same | Such a ballot gives way to the next. |

Changes of layout have [a search of their own](committed-layouts.md#checks).

## What is not shown

- The search is bounded, and its moves are coarse: a puppet does all that it owes at once. Timers, audits,
  probes and the voter have transcripts, but are not searched. Raft, the feed and the host are not in it.
- A seat is excused its reports, probes and audits whenever it subscribes again or its link breaks, since
  they may have been lost. A liar that keeps doing so is never late with them. That frames nobody, and it
  still owes its votes and checkpoint digests. This is from reading, and is not fixed.
- An operator is not told when an accepted order lapses.
- A storage engine that hides the system's error, or panics on it, still makes a full disk look like a crash.
