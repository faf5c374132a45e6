# Far cursors

## The problem

Gateways added 2^40 times their cell's index to a cursor. A position passes 2^40 after 2^38 writes, and at once after an import or a recovery. It then runs into the index, and two cells can give out one cursor ([J33](bugs/J33-a-cursor-is-rounded.md)).
There are 2^10 cells, 2^12 slots and 2^50 positions, so no layout of 64 bits keeps them all apart.

## The options

They were weighed on paper, and the last was built.

| Option | Verdict |
|---|---|
| With several cells, refuse every cursor that comes with a path | The first plan. It breaks each documented `watch --cursor` in such a cluster, to prevent a chance of 2^-20. It does nothing for the client of 0.6.0, which reads by number. |
| Ask the other cells whether they could have given the cursor | A cell records only its last leap, so after any import the answer is "perhaps". A cell that is down would stop the others' readers. |
| Go by the history of the top-level name | A name that comes back leaves no trace, and symlinks lead between cells too. |
| A new layout for all cursors | Every stored cursor would be refused with its path, and all would pass 2^53. |
| A new layout only for positions from 2^40 on | Chosen. Slots end at 4,096, so three quarters of the numbers were unused. They hold a slot of its own for each of 255 slots in 32 cells, and one shared range for the rest (`meta/cursor.go`). |

A cluster that has never leapt keeps its cursors, and so does a single cell. A far cursor is refused by another cell even if it comes by number, so the client of 0.6.0 is safe too.
While a cell lists a gateway of 0.6.0, the others give the old form to a reader who has it, since she may move there.

## What remains

A high cursor of the old form, and one of the shared range, is refused with a path and taken with an inode. The client of 0.6.0 turns a path into an inode itself, so it keeps its chance of 2^-20 with those.
A high cursor of the old form also looks like a low one of a later cell. After a real leap that is one beyond the 60th, and it too must be hit to within a feed's length.
