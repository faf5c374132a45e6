# N1 to N6 and K23: what a fresh reader found in the rules 4

Rules 5 mend [N1 to N3](N1a-quota-escapes.md) and [N4](N4-a-feeds-old-groups.md), whose tests are now ordinary ones. A file that moves behind a running count is still missed (N3a, `TestAFileThatMovesBehindACountIsCounted`).

N6 has been fixed, and the others are open. Each has a test, which was seen to fail: N6's on the clock alone, and the others on real processes.

| ID | How it showed | Cause | What a fix needs |
|---|---|---|---|
| N1 | A user made two sparse files of 2^63 bytes together. A later limit of 1 MiB on the root let a file of 1 TiB in. | An account's figures wrap (§10), and one below zero reaches no limit. The root cannot be recounted. | A rule: figures that saturate, or sizes too small to wrap them. |
| N2 | A user had linked a file out of a directory before that became a volume. She grew it by the outer link and emptied it by the inner, which gave the volume 1 PiB of room. | A shared file is charged to the place by which each write comes. | A rule: one account for each shared file. |
| N3 | A user had pushed a directory deeper than 256. `quota set` ended with `LOOP`, and left the figures at zero. Removing a sparse file then gave the volume 1 PiB of room. | The count is a walk, which cannot go that deep. | A count from the records, or no figure below zero. |
| N4 | A user's certificate was renewed without a group. Her feed went on showing names in a directory of that group, beneath her own. | A watch record keeps the groups that it began with, and a second `Watch` changes nothing (§12). | A rule: `Changes` and `Watch` end a feed whose groups are not the caller's. Until then, `ledgerline revoke NAME` ends it. |
| N5 | A user made files with short backlinks behind 100,000 names of the same prefix. Of an administrator's 64 calls by number, some got `OVERLOADED`. By reading, that ends `collect`, which asks in the same way. | Each search lists all those names, and an errand that waits a second for its turn is refused. | A rule that bounds the names behind a short backlink. |
| N6 | After a stall of 400 ms with a long round trip, the stamp gained 400 ms on true time, so a vault's file would settle that much early. | Files settle by the stamp. | It has been [fixed](N6-a-stall-settled-files-early.md) in the clock. |
| K23 | One user wrote 64 MiB of xattrs, and no limit applied. | A new cell has no quota, and none is for a user. | A rule, or a default that follows from the disks. |

**Not shown.** The first listing after very many deletions: after 1.5 million it took 47 ms, and a flood of such listings from many cursors kept a bystander waiting 238 ms at most, with no ejection.
By reading the specification and the model, no way was found to change, move or remove a settled file of a vault, or to keep a session through `Revoke`.
