# MON3: four monitors answer from a stale log after two rollbacks

**Found by** independent testing of the monitors across partitions on 1270936f. It is open where both machines have booted. The proof below holds only for copies that were taken while the third monitor was already away.

**How it showed.** While D was cut off, A, B and C confirmed a write. The disks of A and B were then put back, and they booted. D was reachable again, and C cut off. With no operator, A, B and D denied the write.

**Cause.** A and B are witnesses for each other, and the check of the log excuses C as the one machine that may be dead.

## What is fixed

If their wardens have lived through the rollback, both monitors know of their loss. Since [MON7](MON7-two-empty-disks-admit-each-other.md) such monitors are no witnesses for each other, so they wait for C.
A client that has seen the write is refused by [its receipt](K29-receipts.md).

## The attempt

A monitor that has booted was made to wait for the answers of all its peers. The known test below then passed. `sim.TestThreeMachinesOfFourGoOnAfterAPowerCut` failed on every seed, since no write was confirmed. That is the promise which was to be kept, so the change was taken back.

## Why no rule can do both

The argument uses nothing of Raft, of the gate or of what is stored. It needs two promises of four monitors: they serve with one machine away, and three go on by themselves after a power cut, also with one disk rolled back.

Let D be cut off from time s. The copy of A is taken at a, and that of B at b, with s < a ≤ b.

- **Rollbacks.** After b, A, B and C confirm a write W. They must, since only D is away. Later A and B are put back to their copies and boot, D is heard again, and C is cut off.
- **Power cut.** At b the power of A, B and C fails, and W is never sent. A's disk is put back to its copy. At the same later time A and B boot, D is heard again, and C stays away.

D has heard nothing since s in either. A and B have the same disks, empty memories and the same clocks in both. So the three, with every executor and gateway on them, run alike, and so does a new client.
After the power cut they must serve, and without W. So they do after the rollbacks.

## Where to attack it

| Way out | Why it fails |
|---|---|
| Keep W on D as well | Then no write is confirmed while D is away. |
| Go by how long A and B were off | The power may stay off for any time. A bound would be an operator's word after every long cut. |
| Go by a clean shutdown, or by the two copies' different ages | A snapshot of a running disk is what a power cut leaves. One disk may be rolled back, so the ages may differ. |
| Ask the clients | Those that lived through it are asked. A cell cannot wait for clients that may never return. |
| A counter that is not rolled back, in a TPM or in the store of contents | This is outside the histories above, and would work. Each write, or each absence of a machine, would have to reach it first, and a cell would have to reach it to start. A virtual TPM is restored with its machine, and a cell need have no store. |

## What the proof leaves out

A second reader found no flaw for s < a ≤ b, in a cluster of just these four machines. Two cases are outside it, and a fix for them has yet to be tried:

- **Both copies are older than D's absence**, as last night's snapshots are. D may then have seen A and B each save later rounds, or restart. No power cut with one rollback leaves such disks, so the three could wait for C and keep both promises.
  They do not: on real processes they denied the write here too. Nothing records how far each monitor had got, so two logs that were put back look like two that lag.
- **The cluster has other machines.** Their executors, and their gateways' marks, may have seen W. The three then do not run alike.

**Test.** `sim.TestFourMonitorsLoseNoWriteToTwoRollbacksWhileItsThirdHolderIsAway`, which has the build tag `known`.
