# Rules 7

A change of the voted rules goes through the specification, the model and four independent variants. So the fixes that needed one were gathered, and made in one pass.
Each variant's author had the text and the conformance tests, and saw neither the model nor another variant. [UPGRADING.md](../docs/operating/UPGRADING.md#from-rules-6-to-7) lists the changes, and [bugs/](bugs/) has the reasons for each.

| Question | Rejected | Chosen |
|---|---|---|
| Which versions a release executes | Two, as before. A cell of 0.4.0 would then need 0.5.0 on its way, and would not open in place. | Three. Version 6 differs from 7 in a dozen conditions. |
| A switch from 5 straight to 7 | It would need the migration's checks a second time, in the gateway and the monitors. | The leader refuses to skip a version, and `switch-rules` takes both steps. `status` offers only the next, so a script that waits for rules 6 to be attested still works. |
| Telling a new file from an old empty one (Y18) | Its version, which is the same for both. Its age, which is a guess. A record for every file, which doubles the writes of an ingest. | The handle that `Create` gave, or its owner's word. A program that does neither leaves one more record for each file. |

## Rules that were wanted and left out

| Rule | Why not |
|---|---|
| `Symlink` and `Mknod` carry the owner and the times. | It closes only a kill of `put` between the writes of one frame (A6). |
| A removed directory's record takes the latest deadline of the records in it. | The lost and found (Y8) would still be needed for the records of rules 6. |
