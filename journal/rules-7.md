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

Giving the trash resync lanes of its own made both pass. But it shortened the mean rebuild only from 15.4 to 14.4 s, so it had mostly shifted the seeds, and was undone.
The resizes now carry the flag `Created`, which gives 20.8 KB. That is a change of the workload: the simulator does not try the larger state.

## Rules that were wanted and left out

| Rule | Why not |
|---|---|
| `Symlink` and `Mknod` carry the owner and the times. | It closes only a kill of `put` between the writes of one frame (A6). |
| A removed directory's record takes the latest deadline of the records in it. | The lost and found (Y8) would still be needed for the records of rules 6. |
