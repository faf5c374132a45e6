# Version 2 of the rules: hard links and locks

## Hard links

Under version 1 an inode remembers one parent. The way to an inode number is checked along it, and a write by
handle or by number is announced in it. A review showed two results. After `cp -al s1 s2; rm -r s1`, an ordinary
user's mount could not read `s2/f`. And anybody could link another's file into a closed directory and rename the link,
which took the parent along: the owner's `Stat` by number was denied, and the owner's feed fell silent. Reading the
rule showed a third: `ln /open/f /closed/f; rm /open/f` leaves the file reachable by a guessed number.

| Option | Why not |
|---|---|
| Callers keep a name, and a handle keeps the directory that it was opened in | The first plan. A write through one link still misses the feed above another. A file that is opened and then moved into a watched directory loses events that version 1 records. `Stat` by number stays broken. |
| One parent that moves more reluctantly | One number cannot say that a directory holds two links, so every rule we tried either lost the feed or kept a way past a closed directory. |
| The owner always passes | The owner could rewrite a file that root had moved into quarantine. |
| A table from each inode to all its directories | Exact, but one write could make 65,000 events, and four stores would need a new table. |
| The list inside the inode record | Replies carry that record, and existing clients refuse one with bytes left over. |

**The choice** is a list of up to 16 directories: the parent, and the rest in an xattr record that no request can
name. No store changes its format, and a file with one link costs nothing more. The number 16 is a judgement, not a
measurement. It bounds one request at 17 events and 16 walks to the root.

Only the owner links, which is stricter than Linux's `protected_hardlinks`. Somebody who may write the file could
otherwise fill the list, and then push the owner's directory out of it by making and removing an unlisted link there.

**What is left.** A link beyond the sixteenth, or one made under version 1, is not listed until it is renamed with room
in the list. It works by name, and the mount falls back on the name that the kernel last used, so the mount reads such
links under version 1 too. But a write by handle, by number or through another link is not announced above it
([unlisted-links](unlisted-links.md) says what the mount does about that). A parent
that version 1 left without a link goes on granting what it granted until it falls out of the list. We first believed that such a
parent is always the list's first; it can move down if its directory gains a link and loses it again, so `fsck` allows one anywhere.

The load generator used to demand that a file's parent is the directory of its first name. It still does, except
where links make another answer right.

## Locks

A lock is a lease with a space and a range, so timers, renewal, fencing and the end of a session needed no new rule.
The cell neither merges nor splits ranges, and a session never conflicts with itself. That leaves the arithmetic of
`fcntl` in the mount, written once, and not in four variants. Testing for a lock is a form of `GetLease`, because
operations are numbered with the reads first and a new read would have renumbered the writes. A lock needs a handle with
some access, since `Open` with none checks no permission.

A request that writes out a zero for one of the new fields is malformed. Otherwise a new program would run it under
version 1 while an old one, which cannot decode it, answered `INVALID`.
