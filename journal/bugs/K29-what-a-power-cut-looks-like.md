# K29, O2b and O11: what cannot be told from a power cut

All three are open. This shows which promises conflict, and what was tried.

## The fact behind all three

With machine C away, monitors A and B decide from their disks, their machines' folders, their clocks, and the executors and gateways on their machines.
A power cut empties all memory, the wardens' notes included. Rolling a machine back to a moment t restores all the rest but the clock, and a clock cannot tell a rollback from having been off since t.
So these two histories look the same to A and B, for as long as C is away:

- **Cut:** the power fails at t, and comes back later.
- **Rollback:** the cell serves on after t, the power fails, and the machines that wrote since t are put back to t.

Whatever a rule does in one, it does in the other. Executors are no way out: a write is journaled by two, which may both be on A and B, or on C. Clients are none either, since a new one has seen nothing.

## K29

Take t while C is demoted, and roll back A and B. [DEPLOYMENT](../../docs/operating/DEPLOYMENT.md#monitors) promises that three monitors serve with "one away, and then any restart, power cut or lost disk among the others".
That makes the cell serve after Cut, and so after Rollback, against "nothing is answered from a log that may be stale".

**The attempt.** We let a marker count only if its holder is itself admitted, so that one of the two must have kept its memory or its warden's. That is three lines in `joiner.answer`.
`sim.TestTwoRolledBackMachinesGiveNoStaleAnswerWhileTheThirdIsAway` then passed. `TestOnePeerAdmitsAMonitorWhileTheThirdIsDemoted` failed at its power cut, with both monitors asking for `ledgerline admit`.

We took it back. It breaks a promise inside the fault model, for a history with two rolled-back machines, which is outside it. And it would not end the wrong answers: the operator would be told to run `admit`, and would be in O2b.

## O2b

Take t while B and C have the same log, and roll back B alone. Now A is the one away, with the only copy of the later writes. Here the cell does wait, and its alarm asks whether a disk was rolled back.
[OPERATIONS](../../docs/operating/ALERTS.md#noleader) promises that after Cut it serves once an operator has said no. The same word in Rollback is false, and nothing at hand can show that.
To refuse it always would leave `recover`, which reads the same disks, and loses the same writes on the word `--accept-loss`. `admit_after` is that word given beforehand, and is off unless it is set.

## O11

C is demoted and away, the power fails, and B comes back blank. A would have to go on by its own marker. If A was rolled back too, that undoes writes, and again nothing shows it.
It takes two disks, as K29 does. But here one of them is *known* to be lost, so just one unnoticed rollback is enough, and that is the very fault that admission exists to survive.
So the cell waits, with an alarm that names the absent machine and `recover`, and the promise quoted above does not hold for a power cut and a lost disk at once.

## What would end them

A witness that is not rolled back with the machines, and is there after a power cut. A cell of four or five monitors has that for one machine away and one rolled back.

## Attacked

A second reader found no gap in the fact, by reading. For K29 and O2b it shows that two promises conflict. For O11 it shows a choice: a cell could serve there, and would be wrong only after two disks had failed, as in K29. It waits because one of those failures is known.
