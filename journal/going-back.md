# How a walk goes back

A walk that lists each directory once misses what moves behind it ([J34](bugs/J34-walks-miss-what-moves.md)). The options were weighed by argument, and none was timed.

| Option | Verdict |
|---|---|
| Fail if any directory has changed. | Every `verify` of an archive in use would fail. |
| Read the tree's feed, as `quota recount` does. | Only an owner may, the root of several cells has none, and a feed overflows in a long run. |
| Ask `Moves`. | It has no files, and no renames within a directory. |
| List changed directories again, and visit what is stamped. | A stamp does not tell a move from a save, so `find` and `du` would repeat files. |
| The same, with a record of what was met. | Chosen. The record is only appended to and scanned, so it can lie in a file. |

A pass in which no directory has changed proves that nothing was missed. Where a writer never pauses there is no such pass. The walk then goes back eight times, and passes over inodes that were made after its first pass.
It fails if the last time still finds an older one. That is no proof: a file that moves out of the way of all nine listings leaves only changed versions, as a temporary file does ([RM3](bugs/RM3-a-file-dodges-every-listing.md)).
Failing on those would fail every walk of a busy tree. `hold -r` and `retain -r`, whose files' owners have a reason to dodge, do fail on them.

## The census

A directory's size is read in one step, so it counts a file that dodges the pages. From the seventh return on, the walk reads it just before each listing, and does not end while entries are unaccounted for.

| What accounts for an entry | Verdict |
|---|---|
| Only the listing that follows. | By argument, a removal between the two reads looks like a dodge, so `rm -r` beside a walk would fail it. |
| All that the walk has ever met there. | One removal, at any time, would hide a dodger for good. |
| That listing and the one before it, summed over the directories. | Chosen. A shortfall then shows an entry that neither has seen. The sum keeps many directories with temporary files from making every return short. |
