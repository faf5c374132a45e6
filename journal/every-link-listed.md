# Every link is listed, or it is refused

Two designs had missed. [A list of 16 parents](rules-2.md) dropped the seventeenth link in silence, and
[places kept by the mount](unlisted-links.md) helped only the mount. On a real cell, with only the last of 40 links left, the owner's
`Stat` by number gave `ACCESS_DENIED`, and a write through a handle made no event.

| Option | Why not |
|---|---|
| A record for each link, and no limit | One write could make 65,000 events. Bounding that takes background jobs, which belong to [the second specification](specification-2.md). |
| List 1,024 links, and refuse more | It would refuse 65,000 links in one directory, which cost nothing and work today. |
| One event for each feed | The link that is announced may lie in a directory that the feed's reader cannot see, while another is in plain view. |

**The choice** is to count links by directory, and to refuse the link that would need a 513th directory. A year of daily
snapshots fits. The limit is explicit (`EMLINK`), where the old one was silent.

A longer list would have made the worst request 32 times worse, so two bounds keep it near what it was. A start by number gives `LOOP`
after 16,384 visits, which is what 16 parents could already cost. Further events lose their paths after 128 KiB, so that one
write records about 1 MB at worst, against 0.55 MB before and 17 MB without the bound. These figures are arithmetic.

**Old links** cannot be found from the inode, so a switch cannot convert them. `ledgerline relist` walks the tree and sends each
file its whole list, guarded by the version at which every link was seen. Listing one link at a time would not be safe to repeat, since
the list holds counts and no names. `fsck` counts the files that are left, from one consistent checkpoint. A file that older rules
let into more than 512 directories cannot be listed, and the command names it.
