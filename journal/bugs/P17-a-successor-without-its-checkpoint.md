# P17 and K7: a successor that could not fetch its checkpoint was ejected

**How it showed.** The standbys were cut off from the seats, and a seat died. Healthy successors were ejected as late, one after another.

**Cause.** A successor was seated first, and owed votes from a checkpoint that it could not get.

**Fix.** A successor [is seated only once it votes](../overtaking.md), and one that cannot get its checkpoint replays from its own.

**Cost.** Three votes returned after 1.2 s in that case.

**Test.** `sim.TestASuccessorThatCannotFetchItsCheckpointIsNotEjected`.

**Attacked.** The first reproduction still makes its cuts, and only the dead seat was ejected. By reading, a challenger is sent back and never ejected for lateness, so a slow replay cannot bring the bug back.
