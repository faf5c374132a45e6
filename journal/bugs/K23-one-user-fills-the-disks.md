# K23: until an operator sets quotas, one user can fill the disks

**This is open.** `TestOneUserCannotFillTheDisks` shows it. These rules were weighed for version 5, and none is sound.

- **A default limit on the root.** Bytes count holes, so one sparse file would reach it, and all users share it. One user would stop the others with a single request, where she now has to fill a disk.
- **A default limit for each user.** The rated load is ten million files, which one user may load. An entry can take over 4 KiB, as a symlink does. So any limit that admits that load admits 40 GB, and protects no smaller disk.
  It also needs a new table, which nothing could fill for the files that exist.

The bound has to follow from the disks, which the rules cannot see, since executors must agree to the byte. So it belongs before the vote: wardens report their free space,
and while the executors' is short, gateways answer `NO_SPACE` to writes that add records, unless the caller is an operator. That is not built.
