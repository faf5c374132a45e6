# What mtime a merge gives

## The problem

The merge of times had [five patches](bugs/RJ2-a-merge-and-a-later-mtime.md), and 14 of 1,010 random orders still went wrong ([CLI3](bugs/CLI3-a-merge-gave-a-wrong-mtime.md)). Nothing said what the right answer was.

## The model

Take all machines' writes and settings of the mtime in the order in which they were called. The saves do not count. The last one decides:

- After a setting, the file has that time.
- After a write, it has a time that is no earlier, and that no other saved version had. Otherwise `rsync` and `make` would miss the merge.

`mergedtimes_test.go` plays every order of two and of three writers, with and without a further client that sets the time.

## The mechanism

Each save records its last such event, and a merge compares that with the draft's own.

| Question | Option | Verdict |
|---|---|---|
| When was a time set that the mount found in the cell? | At the ctime | A later `chmod` moves that, and the time would stand over a write. The cell's clock also trails. |
| | Before the mount saw it. A merging mount that had seen the same time at its own write knows that it came first. | Chosen. |
| When was a merged draft last written? | At the merge | A third writer would drop a time that it had set after both writes. |
| | At the later write, which then also gives the mtime | `make` would miss the merge. |
| | At the later write, while the merge gives the mtime | Chosen. |
| Where do the two new facts go? | In further numbers of the list | 0.7.0 would take the list for damaged. |
| | In the sign and the last bit of a number that it has | Chosen. |

## What remains

A save through the API records no dates, which was RJ2. Rules 9 [record a setting since the save](bugs/RJ2-a-merge-and-a-later-mtime.md#the-sixth-fix).
A merge that is saved by a writer who is not the owner records its own time, since the list must say which mtime the cell was offered. A time that is set again to the value that a save's list has as set cannot be told from a mount's own repetition of it. Both errors give the present.
