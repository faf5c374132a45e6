# Suspected bugs

An independent reading of the manual, the journal and the code of 5b613b91 gave these. Nobody has yet tried to show them on the real programs.
Each is to end as fixed, as a [known issue](../README.md#known-issues) with its test, or with a file in [bugs/](bugs/) that says why it is no bug. Its row here then goes.

In the last column, **read** means that the mechanism was seen in the named file, and **unconfirmed** that only the source says so. *Inferred* marks a consequence that no source states.

## Other broken promises

| ID | What may happen | Source |
|---|---|---|
| J95 | `tail -f` is not told that another machine has rewritten its file, if the mount cannot see it or its process has two such descriptors. The other cases are [fixed](bugs/J95-tail-beside-an-idle-reader.md). | **read** (`mount/rewind.go`) |

## Left by the fixes after 0.5.0

Those who made or tested the fixes saw these by reading, unless a line says otherwise. Each bug's file in [bugs/](bugs/) also says what remains of it.

- **Mount.** Linux's zeroing of a page beyond a stale size may be another case of RE1. A link, rename and unlink in the root once stalled for over 5 s on a busy machine. On an emulated Linux 6.1, at a load of 500, `TestMappingsOnTwoMountsShareAPageUnderLocksOnRanges` once hung for nine minutes, and no stack was taken.
- **Copies.** A file whose stored contents are lost gets a new inode while a writer may have the old one open. A directory whose attribute is refused stays at mode 1700. Keys that cannot list a bucket may see a missing blob as denied. The `syncfs` that ends a `get` onto root's mount saves other programs' half-written files.
- **Store.** `Confirm` does not check the store's edition for write-only files. An external locator in a mark may make `store set` refuse. The `store set` of 0.5.0 drops the cell's list of marks. A bucket that throttles only reads would have `verify` blame files.
- **Trash.** A plain `undelete FILE` after one writing in several saves gives the save before the last. An empty file that was overwritten before the switch to rules 7 may be passed over in silence afterwards. A user who makes `/ledgerline-lost+found` may have `undelete /` pass over the lost records. `status` leaves out the trash of a cell that is slow, and with it the alarm about periods.
- **`verify`.** A root with no room for attributes raises no alarm. No alert fires when `ledgerline_verify_bad_files` is absent. The `verify` of 0.5.0 may evict the set of bad files.
- **Recovery.** A gateway that moves away and back may resume an old, low mark. A rolling upgrade under load with no standby left three spans of unchecked rounds. A rollback that also sets the clocks back may pass a client's receipt. One run of the outside check with power cuts, on an overloaded machine, had six violations of feeds; they fit K30e, but no control was run.
- **Membership.** A machine's folder that is read-only cannot give up its permit, so a new cell would wait.
- **Executors.** One that was cut off for over 10 s may call itself stranded if the first peers that it reaches were rebuilt meanwhile. Several on one machine may count on the same free room for a second store. A follower whose disk hangs may gather snapshots without bound.
- **Commands.** `SIGHUP` ends `export` as a kill does. A `store set` that fails at its last write may leave the store closed. The locks of a mount were not tried across an `admit` that loses writes.
- **Leases.** A session that is older than the rounds which an `admit` loses is not told of a lease that was granted in them, until it renews. A lease can be lost by a client that needs over 1 s beyond its term to reconnect, or by a gRPC program that floods the connection by which it renews.
- **Descriptors.** A process that reads a file while it has a write-only descriptor of it was once seen to let another mount's save be overwritten.
- **Mappings.** One may write over another mount's write that it has not been shown, if that changed no byte of its page.
- **Certificates and clocks.** An `admit` that loses rounds does not read the deployment's note of revocations. `cert revoke` was seen to fail, and not to try again, during a rolling upgrade. A cell that has followed fast clocks by under a minute stays ahead for up to 33 hours, with no alarm.
- **Vaults.** Two mounts that have each synced one deposit may have its part locked. A client whose clock is fast by the settling time may delay settling at each `put`. `tar x` into a vault failed once at a load of 490, and never in 160 repeats.
- **Monitors.** The first log after `recover`, and a refill's first batch, are not masked. With every disk taking 0.45 s to flush, a session of 3 s that was kept alive ended in one run of two.
- **Several cells.** If both paths of a numbered `Rename` or `Link` are bad, the Go client was seen to give the target's error, where one cell gives the source's.
- **Deployments.** After `recover` and a warden's restart, a cell of rules 6 with no standbys was four times seen to stay degraded, with a seat that owed an audit; so was one of 0.5.0. A cell that is added during an upgrade begins under rules 7, so its nodes of 0.5.0 stay down. A stale copy of the folder that reaches no warden can undo a setting.
- **Moves and dissents.** With three monitors, if one's machine dies in the round before another's move is committed, no `deploy` may change the cell until it is back. A log that is held for a dissent may make a small disk refuse writes. A layout may remove a replayer whose kept store `recover --restore` needs.
