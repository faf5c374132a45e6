# Test plans and views with writes that depend on one another

## The problem

Under the second specification a variant plans rounds ahead, executes a round's writes in any order, and answers reads
from old views. Each of these is wrong only when one write changes what another was planned on. The first suite chose all
of a round's requests by the state at the round's start, so a write used what an earlier one of its round had made only
by luck. It also finished each round before it began the next.

## The choice

- **The model can be stepped.** Its `Apply` is `Begin`, a `Write` for each write, and `End`. The generator chooses each write
  after the model has carried out the one before, and favours what was touched last. The variant is given the finished round.
- **The suite's host does all that the contract allows.** It plans up to 100 rounds ahead or not at all, prepares rounds that it
  never applies, reads up to 63 old views during later rounds and checkpoints, and overwrites a call's strings once its plan is released.
- **It also takes seats away.** A machine applies rounds that are then outvoted, and is stopped during a checkpoint. Its store goes on as a standby's, and starts another.
- **Eight profiles** each press on one part: a mix, conflicts, vaults, nearly full volumes, feeds, depth, leases, and nearly used shares.
  The run fails if it missed an operation, one of the listed answers of an operation, or a put or deletion in any table.
- **A long run is many short seeds** of 20,000 operations. One long seed would grow a state in which requests seldom collide,
  and its failure would take as long to repeat as to find.
- **The model undoes a refused write from a log.** Three refusals of the text are about a write's effects, and this lets the model
  have the effects and then look at them. A variant will usually work them out beforehand, which is a second reading.

The model is checked too. After a round, `Checker` walks the tree and lists every record that the invariants call for. It also
remembers each path that is under compliance in a vault, and fails if one names anything else before its time.

## What it costs

These are processor times from a busy machine, with the model standing in for the variant. With the invariants checked after every round,
a core did about 2,000 operations a second. That check says nothing about a variant, so `-operations` makes it a hundredth as often
unless `-audit` is given, and a core then did about 8,000. So 100 million operations need some three and a half hours of processor time
before the variants' own, spread over as many cores as there are. With all four variants a core did 4,100 a second, and 460 under the race detector, so `make differential` needs about 7 and 60 hours. It can be sharded by seed. States above 3,000 records are always checked less often than every round.

## Does it bite?

`go test ./internal/variant/varianttest -planted` builds a copy of the model that makes plans, once with each of 24 bugs, and runs the part of the suite that
should fail. Seven misuse a plan, a view or a call's memory. Five are in the store, restarts, timers and numbers, and twelve in the rules.
The written cases are not used, since their transcripts came from the model.

## What it does not show

- The store's test kills a process, and the kernel keeps what that wrote. Only a power cut shows that a store syncs before it raises a mark.
- Coverage is enforced for each answer of an operation, not for each row that gives that answer. When this was written the random rounds
  reached every row in the model but five, which need a full table or 65,000 links, and which the tests of limits reach.
- The model and the cases have one author. The transcripts were read against the text, and those carried over were compared with the first specification's.
