# The trash, and each user's room

## The problem

An `rm -r` could not be undone. Getting one folder back took a second cluster: 29 s for `import` and `up` at a million files, and 93 s for `store set`.
`collect` listed the store three times and asked about every blob, however little had died. And one user could fill the disks for all (K23a).

Every rule is written five times, so the aim was the least that the executors must know. No figures decided these choices: they were made by counting the reads and rules that each needs.

## The rules

| Question | Chosen | Rejected, and why |
|---|---|---|
| The key | The deadline, rounded up to a 168th of the period; then the directory, the name and the version. | *The deadline's hour.* With a period of seconds the front record of an hour is not the oldest, so the purge would stall, and a year's period would take 8,760 seeks for each directory. *No name in the key.* One file of a large directory would take a scan, and a client could not merge deadlines in bounded memory. The price is a key of 281 bytes, where the longest had 272. *The write's number.* The purge would have to draw one for each orphan. |
| An hour's first overwrite | A part of the node holds the last long deadline. | *A lookup in the trash* costs a read for each save. *The ctime* can be moved by a `chmod`, after which an attacker's first overwrite would be kept for only an hour. |
| Counts and settings | One table of wrapping sums, with one operation to set one. | Fields in the globals and the accounts, and an operation for each: more encodings, and sums that saturate depend on the order of a round's writes. |
| What a user is charged | 256 bytes a name, plus large xattrs and targets. | *The true bytes of records* would change with every stamp. The limit follows the free room, so an error by a constant factor changes only the share. *Counting old files at the switch:* a signed sum of the growth since does as well. |
| How the free room gets in | Gateways set a gauge by an ordinary write. | *A field in each round* touches the log and the monitors. *A refusal by the gateway alone* cannot be `NO_SPACE`, which would be false for a retry. |
| A user's view | In the gateway, written once. | In the rules, five times. |

Removing needs no right to read. So showing a remover the whole record would let her read any file in a directory that she may write, and the gateway hides the locator and xattrs of those.

Four bugs were looked at for a small rule, and have none. N1b needs a scan of all orphans in one write, or a sum that orphans of rules 5 would falsify for good. K30e needs a list of gaps in the watch record.
V1a and V1b need a save and a rename in one write, which would be five events where a feed's cursors allow four. Taking more parents in a round only moves the limit of P10d.

## Collecting

The guard against clones listed every blob. A run from the trash lists only the traces, which every confirmed save leaves. So it does not see a clone that has stored a blob and confirmed no save.
It also leaves out the walk for locators that release 95de1ea let a user give to another file, which no reader honours.

With nightly backups nearly all garbage is marked when its record expires. Keeping such records would let them lapse, and every run would sweep. So a run writes the names that it had to keep into the store, and the next takes them up.
`trash drop` does the same. These notes only say where to look.

A store of under 10,000 blobs is always swept, since that takes about a second and misses nothing.

## Restoring

Nothing tells one `rm -r` from an earlier `rm` in the same tree, and a large one takes hours. A guess by gaps in time could leave files out silently, so everything comes back unless `--since` is given.
Only the last directory of a name is opened, or a `build` that is made anew every day would come back as the union of them all.
