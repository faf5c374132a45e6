# Damage is judged by its cause

**The problem.** A warden told a bad sector from a passing fault by counting exits and timing them. A pass of the audit takes 10 s in a test and a day at full size, so every threshold was wrong at some size ([DSK1](bugs/DSK1-a-bad-sector-met-late.md)). An engine may also panic, or hide the system's error.

| Option | Why it lost, or won |
|---|---|
| Longer thresholds | The same bug at a larger size. |
| Take the executor's word that its disk failed, if a trial write passes | It misses panics. It also rebuilds every store of a machine whose disk failed for a moment and has healed. |
| **The warden reads the folder after a failure** | It needs no word of the executor's, and no clock. It costs one reading of the store for each crash, beside the restarted executor. |

None of the losers was built.

A read must fail twice, with a trial write that is read back before and after each. Otherwise the whole disk is failing, which often passes.

The warden does not end the executor for what it finds. A copy with one bad sector may be all that a variant has, and only the leader knows that. So the warden reports it, and the leader gives the copy up by the rule for an operator's `rebuild`.

The counts of exits stay, for damage that reads well and makes an engine crash.
