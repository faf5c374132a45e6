# N4: a feed kept its reader's old groups

**How it showed.** A user's certificate was renewed without a group. Her feed went on showing names in a directory of that group.

**Cause.** A watch record keeps the groups that it began with, and nothing compared them with the reader's.

**Fix.** In rules 5 (§20) `Changes` is `CURSOR_EXPIRED` unless the reader has the feed's set of groups, and `Watch` replaces such a feed. A group more counts too, since the feed would leave out what she may now list.

**Cost.** A change of the rules. Two watchers of one directory with the same uid and different groups replace each other's feed, and each is told so by the error.

**Test.** `spec/cases/20-groups.txt`, which shows the leak under rules 4 first.
