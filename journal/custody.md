# Custody: nothing is deleted on a guess

**The problem.** Three tests on real processes failed on the first design.

| What was done | What happened |
|---|---|
| All nine executors were rebuilt by accepted orders. Once `status` said healthy, every process was killed. | The cell never served again. A store counted as whole when its last range was in memory, up to 30 s before it was on disk. |
| One gateway sent unsigned disputes for 3 s. | Every executor was wiped 44 to 50 times. |
| One follower sent the warden a view of its own making for 3 s. | Every executor was wiped 58 or 59 times. |

**The choice.** A condemned folder is renamed, and deleted later under one rule, which is in
[ARCHITECTURE.md](../docs/developing/ARCHITECTURE.md#what-may-be-deleted). The rule is a package without I/O, and the simulator's wardens run it.

**Each monitor's report must prove the whole case by itself.** The first plan took sentences from a majority and
holding statements from anywhere. But "not sentenced" does not stay true, so two wardens could each count the other's
doomed store; and a statement never grew old. Now a report is one moment of one log, it repeats the warden's clock,
and it holds only statements that the monitor is hearing now and that match its own checkpoints. The signatures are still
checked by the warden. Holdings travel only while a warden has something to delete.

**A copy that is not durable may take a seat.** A store promises to flush loaded ranges only with a later checkpoint.
In a cell that has stopped there is none until somebody is seated, so demanding durability first would be a deadlock.
Once there is one, the executor calls `Flush`. How long that holds up a store of 100 million files has not been measured.

**Only a store that is no copy is discarded by its executor.** An empty or half-built store starts again in place.
A whole one that cannot catch up says so, and the judge condemns it if it also sees that it is behind. One that holds a round
which the log contradicts does not ask. Its folder keeps that across restarts.

**Trimming counts machines.** It used to ask for two honest copies, which could be on one disk. The price is that a
cell on two machines trims nothing while one is away.

**What went wrong.** One folder set aside is a limit that can be reached. In a cell of three variants, the third durable
variant may have to be the condemned one. If all its copies are condemned twice before any is durable, each waits for the others.

- The simulator found that in 2 of 200 seeds with whole machines as faults, where a variant that kept crashing was
  found damaged twice. The judge now leaves a damaged or stranded executor to keep trying while its place is taken. It
  refuses `rebuild` then too, and a rotation only restarts.
- It found it again in 1 of 1,000, with early timers, which at first did not count as a lie. They do now. Early findings
  against several variants condemn nobody, so one that stands has the other two variants against it.
- A waiting rebuild also leaves its variant short for long. In one seed an operator rebuilt a second copy meanwhile, and the
  third lost its disk beside a liar. That order is now refused.
- What was left needed an operator ([since narrowed](bugs/L15-a-liar-blocked-rebuilds.md)): every copy of a variant is unusable, and none has a place for
  its store. Deleting a second store on weaker grounds, or keeping any number, would each have ended that, at the price of
  the rule or of the disk.

**A mount point cannot be renamed,** and nothing on that disk is out of the executor's reach. It is treated as a disk with no
room. Moving every executor into a subfolder would have avoided that, but changes the layout of every existing folder.
A symlink to a folder on the disk works.

**What a review found.**

- Stores were kept, but nothing could put one back. With only such stores left, `recover` said to import a backup. It now
  takes `--restore`. That is the operator's choice, since the store may be a liar's. Renaming the folder by hand would have
  skipped the check of its history, and the report of what is lost.
- `recover` began the new log at the newest certificate in any running executor's folder, even one with no whole store. That
  executor serves no checkpoints, so the recovered cell never started. Only whole stores now choose the beginning.
- An executor could nest folders more deeply than its warden has descriptors. Its store could then never be deleted, so it
  was never rebuilt again. Deep folders are now moved up before they are removed. The same trick hid a file from the measure of its share of the disk.
- A liar that withheld its holding statements kept honest stores from being deleted. That was [mended later](bugs/L15-a-liar-blocked-rebuilds.md).
