# Should the fourth variant always execute?

**The question.** A challenger starts cold, and must then vote for 1.5 s before it overtakes. One that always executes is warm and has had its trial, for a third more execution.

Both were built on [the same rules](seats-on-slow-machines.md). The standing challenger is commit 4ea6e92b. It keeps one copy of the variant in reserve on a machine that seems sound, and lets that take any seat.

**Cold challengers stay.** A holder must be late for 2 s in any case, and a cold challenger's trial fits into that time. With three machines the standing one shares a machine with a seat, so it is on the slow one in a third of the cases, and adds to its load.
A liar in reserve is also named again and again, and a fatal request reaches four variants.

The simulator's executors are never cold, and the small cells' stores fit in memory. So these figures leave out the standing challenger's one advantage, which only a full cell can show.
