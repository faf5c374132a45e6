# Checking a copy of the store

`store set` accepted five kinds of bad copy (bugs Y1, Y11, Y24, Y26 and Y27). It leaned on the former store for all that a walk of the tree misses, and at the same address there is none.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Which files exist? | A copy of each cell's records at one checkpoint, as a backup makes it. The command hands it to `blob`, which links no tool. | A walk that refuses at a deep directory: any user could block a move, and nameless or moving files are still missed. |
| What else is needed? | Whatever the collector's `judge` does not call garbage in the former store. | More cases in `store set`'s own rule, which had already drifted from the collector's. |
| Which marks exist? | A roll in the first cell's assignment, which only administrators can write, even under a hold. | One token for the latest mark: a partial copy can have that and lack the mark. |
| Is the former store another? | Look there for a marker that was just made in the new one. | Comparing resolved paths, which misses bind mounts and second names of a host. |
| What of saves under way at the same address? | An edition. A save that spans one reads its blob back. | A new ID, which ends every mount whenever a cell is added. A look at the blob after every save, which costs a request each time, and passes on a machine that still has the old disk. |

The edition is named in the cells before the census begins. So a save that is confirmed under the former edition has pointed its file before the census, which checks it. Every other save checks itself.
A `store set` that fails puts the former edition back, so that the old disk can return.
