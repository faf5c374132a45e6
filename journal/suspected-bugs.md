# Suspected bugs

Those who made or tested the fixes after 0.5.0 saw these by reading, unless a line says otherwise. None has a test.
Each is to end as fixed, as a [known issue](../README.md#known-issues) with its test, or as [no bug](#tried-and-no-bug). Each bug's file in [bugs/](bugs/) also says what remains of it.
Those on the client and the gateway have [their own file](bugs/leads-on-the-client.md).

## Shown on real processes, and still without a test

- **Pairs of stalls still slow a resync at first.** A machine with no part in it began to stall twice for 0.1 s, every 1.9 s. A rebuild that takes 5 s then took 39, and 5 once the gauge knew the jitter.
- Nine writes without a session, to healthy volumes, ended as `OUTCOME_UNKNOWN` while another cell was down. A stale memory of their home is the likely cause.
- **S3.** A repeated delete of a path of over 1,024 bytes is `KeyTooLongError`, so a client that has lost the first answer sees a refusal. A PUT 253 directories deep took 24 s on a very busy machine, since each is made by itself.

## Remainders of fixed bugs

- **Mount.** `ESTALE` remains in narrow cases of [RW7](bugs/RW7-thousands-of-moves.md) and [RZ3](bugs/RZ3-a-rename-of-hidden-contents.md). A reader's handle whose `Open` had an unknown outcome lasts as long as the session.
- **Rules 7.** Of two counts of one volume at once, the first can end the other's feed. An `Unhold` during which another hold is placed gives `OUTCOME_UNKNOWN`. `put` cannot see that a file with no digest is abandoned until its dead writer's session has ended. A large setting of the root can still be refused for a full trash.
- **Monitors.** The only one that reaches a majority may still not be elected in [three cases](bugs/RT2-the-only-electable-monitor-lagged.md). The first log after `recover`, and a refill's first batch, are not masked.
- **Certificates.** An `admit` without the authority's folder repeats none of the noted revocations.
- **Deployments.** A warden of 0.5.0 can still offer a layout from before a recovery (R19c).

## What the manual admits

- One user's file that is saved often can fill its volume's trash, and stop everybody's new names and overwrites there.
- A depositor who keeps a file open, or touches it, keeps it out of a vault's lock.
- Many users together can fill the tables of sessions, handles, leases and retry records.

## Not tried, or not traced

- **S3's deletion of a bucket.** Another user's upload that has no part yet, and whose directory the owner may not read, is taken for a leftover and removed. An upload that a failed deletion has set aside is not found once the bucket has another owner.
  With several cells, each upload that is set aside outside the first cell leaves a forward there, and needs that cell.
- **Mount.** A link, rename and unlink in the root once stalled for over 5 s on a busy machine. On an emulated Linux 6.1, at a load of 500, `TestMappingsOnTwoMountsShareAPageUnderLocksOnRanges` once hung for nine minutes. Its locks were not tried across an `admit` that loses writes.
- **Vaults.** A client whose clock is fast by the settling time may delay settling at each `put`. `undelete` of a directory may bring back a broken part, and lock it. `put` may not seal a broken deposit that a directory's hold has frozen. `tar x` into a vault failed once at a load of 490, and never in 160 repeats.
- **Commands.** `status` leaves out the trash of a cell that is slow. `get` was seen to exit 1 beside jobs that remove files. `cert revoke` was seen to fail during a rolling upgrade.
- **Recovery.** A moved executor's old folder was seen under its plain name, beside the present one. A rolling upgrade under load with no standby left three spans of unchecked rounds. One run of the outside check with power cuts, on an overloaded machine, had six violations of feeds; they fit K30e, but no control was run.
- **Executors.** One that was cut off for over 10 s may call itself stranded if the first peers that it reaches were rebuilt meanwhile. Several on one machine may count on the same free room for a second store.
- **Leases.** A lease can be lost by a client that needs over 1 s beyond its term to reconnect, or by a gRPC program that floods the connection by which it renews. With every disk taking 0.45 s to flush, a session of 3 s that was kept alive ended in one run of two.
- **Clocks.** A cell that has followed fast clocks by under a minute stays ahead for up to 33 hours, with no alarm.
- **Moves and dissents.** With three monitors, if one's machine dies in the round before another's move is committed, no `deploy` may change the cell until it is back. A log that is held for a dissent may make a small disk refuse writes.
- **Seen or read while rules 8 were tested.**
  - By the code, a log of rules 5 that 0.6.0 recovered and never started is refused as "rules 1005", without the step.
  - A new or empty file with a temporary-looking name can be counted twice by a walk during which it is renamed.

## Tried, and no bug

| Suspicion | What the real programs did |
|---|---|
| Linux zeroes a page beyond a stale size, and loses a write. | Of 384 mixes on two mounts, five were wrong by SM2, and none after its fix. No races were tried. |
| `put` gives a file with lost contents a new inode beside a writer. | Under rules 7 it refuses, and the write survives. |
| A directory whose attribute is refused stays at mode 1700. | It does, and `put` exits 1 and names the attribute. |
| Keys that cannot list see a missing blob as denied. | `verify` calls it unreadable, exits 1 and raises the alarm. |
| The `syncfs` of `get` saves other programs' half-written files. | It does, as `sync` would. Their later bytes arrive. |
| The `store set` of 0.5.0 drops the list of marks. | The mark still spares its blobs, and the next `collect` lists it again. |
| A bucket that throttles reads has `verify` blame files. | It says that the store is away. |
| A user's `/ledgerline-lost+found` hides lost records. | `undelete /` names them and exits 1. |
| The `verify` of 0.5.0 evicts the set of bad files. | The alarm outlasted its runs. |

## From testing the new way to the disk, and the intake

A tester cut the power 59 times under load, on real file systems with a volatile cache, and took cells of 0.6.0 forward, back and through the switch. None of 3.27 million confirmed writes was lost. But the load was at most 5,000 writes a second, and the stores at most 130 MB. These are leads.

- The disk's reserve (`warden/room.go`) does not follow the larger buffers. At the rated load a minute of changes that are not yet in a store's files may overrun it.
- On an overloaded `rearrange`, 15 to 74% of the answers are errors, before the recent changes too. It was not traced.
- A store that is sown or imported is written in the old format, since it hears of no rules until its first checkpoint.

## From the last checks of 0.7.0

- After `hold -r` on a bucket with an open upload, completing the upload stores the object but answers 503.
- By reading, a `VERIFY_OPTIONS` without `--every` has the timer verify without end.
- While a directory is being listed, a seat's link that drops packets passes for a queue. If another seat is then killed, all calls stall for 0.15 s, where they stalled for 0.03.
- Those two faults also fail 10 to 25 calls in flight with `NO_MAJORITY` or `OUTCOME_UNKNOWN`, with or without listings.
- The limit on large replies binds small calls too. At a gateway 150 ms away, beside 64 listings, their median rose from 188 to 235 ms.

## From independent testing of 1270936f and fdd81a9d, and from the fixes that followed

The remainders that lose data or answer wrongly are also in [the known issues](../docs/KNOWN-ISSUES.md#failures-without-a-test).

**The core**

- Seen once in 27 power cuts: an `lsm` table failed its checksum, and the store was rebuilt. The checker's `mount -o discard` is the likely cause, since another cut corrupted ext4 itself. 18 aimed cuts did not repeat it.
- Seen in puppets: with five copies, two each of two variants, of which the only one of the third is rotten and one variant lies, the audit clears both suspects, and the sound stores may go.
- Seen: rounds stay `unchecked` after one liar, after some rebuilds of an active beside two or three standbys, and once after random slowness with no liar. It was not traced whether a standby could have checked them.
- Seen: a liar's lateness counts against its machine, so two variants that withheld replies in turn had a well machine called slow. With every standby slow, a seat stayed vacant for 11 s. Three slow gateways gave 9,300 unknown outcomes, before LIM10 was fixed.
- Seen on starved cores: lease time ran at 70 to 75% of its pace. `lsm` was ejected as late during mass removals beside a lapsing trash, and `isam` took twice the others' processor time on a backlog of it.
- `admit` must send all staged revocations, up to 3.7 MB, within one patience, so a slow link may keep a cell down. `status`, `admit` and `cert revoke` give a new connection only one second.
- A link that has learnt "rules 8" calls an invalid request `ErrOlderRules` after the switch, until one that needs rules 9 succeeds.
- Seen once: a zeroed `recovered/CELL` kept its monitor down, and the alarm said only that it was away. Below half the reserve, root's truncation through a mount waited 30 to 60 s and gave `EIO`.
- LIM2's script has passed twice since 1270936f, both times on busy cores; in the second the lead moved. No change was aimed at it, so it stays a known issue until it has been run on idle ones.
- With one far monitor, a dead holder's cache lease may hold a write for over the promised half second.
- A gateway with no view yet takes the audit log for off, and so lets a user's old client connect for a second or two.
- A store that crashes a newly installed program at its start, with no bad sector, is blamed on the release. A flipped bit in `admin/authority.pem` is reported as another cluster's `keys/authority.pem`.
- The stores of a life that has no number, as one that 0.7.0 began, are not set aside, and may stop the cell until they are moved.
- A store that missed two recoveries is judged only by the last, so rounds that the first gave up may be deleted. The advice to remove a monitor's data folder also removes its `before-recovery-TIME`.
- Not tried: an abandoned recovery whose new machines have booted, and an import over a machine's folder that still has the note of a life, which names no cluster.

**S3, the audit log and receipts**

- Seen: a key that is issued again with other groups kept its old ones in a running front end, so a user who had left a group still read and wrote.
- Seen: a user's `mv`, `put` or `get` of a tree that is denied at a lookup leaves no event. A refused `put` is logged under the partial file's name. `history -r` has neither an event nor a gap for a file that is changed through a hard link elsewhere.
- Seen: in a held vault, a completed upload leaves its `.ledgerline-upload-…` directory.
- A revocation that was made without the authority's folder, or the `cert issue` of 0.7.0, still keeps the revoked S3 key at the next issue.
- Seen: a GET or HEAD in a vault reads every directory above the object in turn, which took 14 s for a key of 255 names on a busy machine. Another program's path of over 256 names gives `KeyTooLongError`.
- A repeated PUT of a cold object gets 500. A replaced part whose record in the trash goes before its upload ends waits for a sweep.
- `x-amz-acl: private` is accepted in a shared bucket, and the object takes the bucket's bits.
- Lines of two true receipts of one path can be spliced, since nothing ties a receipt's proofs together.
- A removed part of the log's index is made again only after another event. A front end never dials again after `ErrRolledBack`, and logs no 500 or 503 for one key of a batch delete.
- Not tried: a bucket as the store, restic, liars, an operators' front end, a full disk, and `history` after one cell's rollback.

**The tools and the mount**

- A store cannot be moved while the archiver writes, and that of `up` cannot be stopped. An `up` of 0.7.0 that was upgraded in place runs no archiver until it restarts.
- `store set --incomplete` does not notice that an imported cluster shares the original's store, if it has only trash or uploads' parts there.
- `store set` remembers 4 million blobs, and reads all others again while the former store is closed. A sweep reads the whole trash again for each 4 million dead blobs. An export should fall behind the rated `ingest` from a round trip of 125 ms.
- `put` saves into a folder that is known to be a copy, and exits 0. In a store that 0.7.0 set, a `verify` on a stale copy may claim that as the true store.
- A killed deposit's partial file stays in `data/` if the bag no longer has its name. An administrator's machine that cannot reach the bucket, or has read-only keys, shows the cell as degraded.
- Seen once: a file from `undelete --to` could not be repaired from an older copy.
- The mount reads `/proc/PID/stat` inside a write, and would wait for itself if that held the last reference to an exiting process's memory. 50,000 exits did not meet it. `rsync -aX` from a copy that has `trusted.ledgerline.*` should now end with errors.
- Seen once: two `find`s still ran 90 s after their cell was killed for good.
- On Linux 6, `exec` may close descriptors while it holds the lock that `/proc/PID/maps` needs, which the close of a deposit reads. That is from memory, and 7.3 is fine.
- Not tried: `trust`, `begin`, partitions and a slow resync between two releases; a cell of 0.6.0 that is brought straight to this one; NFS itself; real buckets.
