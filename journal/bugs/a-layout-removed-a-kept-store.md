# A layout could remove a store that was kept for a dissent

**Found by** reading.

**Cause.** The leader refused a layout that took away a *frozen* store, which is one in use. A dissenter that has been rebuilt is not frozen, and its old store lies aside on its machine.
No warden deletes the data of a node that has left, but a drained machine is switched off, and `recover --restore` then lacks the store.

**Fix.** A store that is set aside for an open dissent, and is not refuted, holds the layout back too. The refusal used to be silent, and now raises "a new layout waits" with the executor's name.
An executor on a lost machine may still move, or that machine could not be replaced.

**Not chosen.** To hold a layout for every kept store, also one that only awaits an audit. An audit of a large cell takes hours, and follows every outvoting.

**Test.** `monitor.TestAStoreThatMayBeTheSoundOneStaysUnlessItsMachineIsLost`. No real cell was taken through it.
