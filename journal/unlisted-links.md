# Links that the cell does not list

[Version 2 of the rules](rules-2.md) lists 16 of a file's links. Rotating snapshots with `cp -al` passes that: after making
20 and removing the oldest 16, the list is empty. New tests showed, before the change, that a write through the mount then
recorded no event at all, and that a watch above a seventeenth link missed writes through that very link. With an ordinary
certificate, an open file gave `EACCES` once its link moved, and `Client.FS` could not read such a file.

| Option | Why not |
|---|---|
| List every link | It needs new rules and a new table in four stores, and one write could make 65,000 events. |
| Send every change by name | A file with one link would pay a second request whenever another client had moved it. |
| Save by handle, then send an empty change by name | It costs two rounds and two events, and a crash between them loses the event that matters. |

**The choice** is that the mount keeps a place with each number. A change to a file that has or has had several links goes
by directory, name and `IfInode`, with the same lease and `IfVersion` as before. If the cell answers that the place is gone,
is another file's or is denied, nothing has changed, and the change goes by handle or by number. An unknown outcome is never
sent another way. A call that is denied by number and by place goes through an open handle. A file with one link takes
the requests that it took before, except after a denial.

FUSE names an inode and not a link. So a node remembers each thread's latest lookup, a handle keeps the place that it was
opened by, and the kernel may cache no name of a file with several links. A rename through the mount moves the places of open
files, which takes one pass over them in memory. A file "has had" several links if a reply showed more than one, or
a lookup showed a parent other than the directory that it was made in.

**What is left** needs a longer list, and so new rules. No change is announced above an unlisted link that it did not come by.
One that falls back on the handle is announced only above the listed links, and so perhaps nowhere. The same holds for a program
that calls the API by number or by handle, and its calls by number are denied if it can reach no listed link.
While a cell still follows version 1, a change by place is announced only there, where it used to be announced only in the one parent.
The commands already went by name, and `client.Handle` has no method that changes a file.
[Rules 3](every-link-listed.md) closed all of this.
