# Rules 7

A change of the voted rules goes through the specification, the model and four independent variants. So the fixes that needed one were gathered, and made in one pass.
Each variant's author had the text and the conformance tests, and saw neither the model nor another variant. [UPGRADING.md](../docs/operating/UPGRADING.md#from-rules-6-to-7) lists the changes, and [bugs/](bugs/) has the reasons for each.

| Question | Rejected | Chosen |
|---|---|---|
| Which versions a release executes | Two, as before. A cell of 0.4.0 would then need 0.5.0 on its way, and would not open in place. | Three. Version 6 differs from 7 in a dozen conditions. |
| A switch from 5 straight to 7 | It would need the migration's checks a second time, in the gateway and the monitors. | The leader refuses to skip a version, and `switch-rules` takes both steps. `status` offers only the next, so a script that waits for rules 6 to be attested still works. |
| Telling a new file from an old empty one (Y18) | Its version, which is the same for both. Its age, which is a guess. A record for every file, which doubles the writes of an ingest. | The handle that `Create` gave, or its owner's word. A program that does neither leaves one more record for each file. |

## The simulator

Its clients resize empty files, which now leaves a trash record each time. A rebuilt store then held 28.9 KB on average, where rules 6 gave 21.1 KB (23 seeds with ranges of 600 bytes).
Two seeds missed the 45 s for a return to full health, with rebuilds of 24 to 45 s: 571 of `TestEvasionSeeds`, and 462 of `TestMoreMonitors`.

The first answer was to give those resizes the flag `Created`, which brought the state back to 20.8 KB. A second reader rejected that as an easier workload, and it was undone.

A trace of one rebuild showed that about two ranges in five came back empty, and that the versions of one name were copied one range after another. So three changes of the resync were tried.

| Rebuilds in those 23 seeds, in s | Mean | 90th percentile | Longest |
|---|---|---|---|
| Rules 6 | 13.9 | 21.3 | 28.7 |
| Rules 7 | 15.4 | 21.7 | 25.6 |
| The trash has lanes of its own | 14.4 | 20.3 | 21.6 |
| And a name's records are measured by their versions | 15.5 | 22.7 | 36.1 |
| And the guessed lanes after an empty one are asked for together | 14.9 | 19.4 | 32.2 |

Each row has about 35 rebuilds, and any change shifts every seed's course. So these figures show no gain beyond their noise. With all three, two other seeds failed in the same ways, so they were undone.
The two seeds are the known issue RS1, and the sweeps expect them to fail. In 462 the rebuilds end in time but a monitor's log is not yet trimmed, which was not traced.
Later changes of the core moved them to seeds 490 and 1, which end in a slow rebuild, and 364, in which a monitor keeps 43 files of log where 40 are allowed.

Those three were then traced. Each has ranges of 600 bytes, a ten-thousandth of the real size, so a rebuild takes 20 to 43 s. None is stuck.
In 490 and 1, an executor whose rebuild began in the storm is ejected as wrong once that ends, and is rebuilt a second time. In 490 the storm had altered its half-built store.
In 364 the rebuilds take 37 of the 45 s. The log is trimmed, but its spare files are still being removed, about one a second. Only a faster resync would mend any of them.

## Rules that were wanted and left out

| Rule | Why not |
|---|---|
| `Symlink` and `Mknod` carry the owner and the times. | It closes only a kill of `put` between the writes of one frame (A6). |
| A removed directory's record takes the latest deadline of the records in it. | The lost and found (Y8) would still be needed for the records of rules 6. |
