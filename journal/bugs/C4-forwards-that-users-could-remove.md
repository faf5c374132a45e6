# C4, S7, K39 and C22: a user put her volume in the place of another's

## How it showed

With several cells, a user removed a forward that she had left earlier, and made the name in the first cell. Or she made it in a cell that was not its home, where absolute symlinks then led to hers.
A user who died while she took a name back to a cell left a forward there that nobody else could remove (C22).

## Cause

Forwards were ordinary symlinks, and a cell resolved a symlink's way through its own root as if it were the only cell.

## Fix

Rules 5 (SPEC §19.4). A cell cannot check what another holds, so it cannot know when a forward is obsolete. Only an operator may therefore take one from the root, and a user's move of a name is one write that is never undone.
With the flag `Direct`, a path that goes on from the root after a symlink is `LOOP`, so the client routes it by the map. The flag is a bit that rules 4 ignore, so no client need ask for a cell's version.

The client sets `Direct` whenever it knows of several cells, and lets no cell follow a symlink for a `Link`. It refuses a user's move back before it writes anything (C22), and lists only the home's entry of a name that two cells have.

A cell still lets a user make a stray: a name whose home is elsewhere. A client that could not follow the forwards within 250 ms believed any cell's entry, and remembered it.
It now believes one only if no other user can have put it there: a directory of root's or its own user's that nobody else may write, or anything in a root that is closed.

## Cost

Only an operator can bring a name back to a cell that it has left. With several cells, an absolute symlink and a `Link` by path cost further reads.
**C4a:** while the first cell is down, a client that does not remember a volume's home waits for that cell, if the volume might be a stray. `chmod 755 /` avoids that.

## What remains

A stray and a real volume look alike in their cell, and only the first cell's forward tells them apart. We considered a forward for every name in every other cell, which leaves no room for strays.
It would not cover older volumes or a cell that is added later, and no volume could be made while any cell is down. So the client waits (`TestANewClientFindsAnotherUsersVolumeWithoutTheFirstCell`).
A stray that was made before the root was closed is believed; `fsck` reports it. An operator who dies while bringing a name back leaves a forward that only an operator can remove.

## Test

`spec/cases/19-forwards.txt`, `client/stray_test.go`, `TestAMakerThatDiesLeavesTheNameFreeForOthers`, and on real cells `TestNobodyTakesOverAnothersVolume` and `TestAHeldVolumeKeepsItsPath`.

## Attacked

**The fix broke "a cell that is down stops only its own volumes" in ordinary use.** With the first cell down, no new client found a volume that an administrator had made with mode 0777 or had given to a user,
nor did an older client that had once seen the name free (C14). Both can be had for those. An administrator's client that makes such a volume, or sets its mode or owner by path, now *vouches* for it: it adds a digest of the inode and
the name to the attribute `system.ledgerline.homes` of that cell's root. The root is sticky, so under rules 4 too only root can write that. A vouched directory that its owner renames is a stray like any other.
It costs up to two reads and a write for each such volume, and no new rule. If the write fails, or the client dies before it, the volume is as in C4a.
`TestAnOpenVolumeThatAnAdministratorMadeServesWithoutTheFirstCell` fails without it.

C4a remains for a volume that a user made herself, since her word is just what a forger has. It also remains for an open one that is older, was renamed, or was opened through a mount, until an administrator repeats its `chmod`.
By reading, no user can bring a directory that is closed to her to the top, by a rename or an exchange, and only an operator can hold a stray so that an import prefers it.

A third reader attacked the vouching, on pretend cells. A user renamed her vouched volume away, let the name move to another cell, and tried to bring hers back by a rename, an exchange and an unlink.
No client then believed her stale record, since the forward stays. Nor did her own write of the attribute do harm. With 300 records the first and the last volume were found, and `/` lists no such attribute, since the first cell has none.
**A root that is held takes no record.** The `mkdir` or `chmod` succeeds, and the volume is as in C4a. By reading, a user of a shared mount can push the others' records out by making 4,096 volumes,
and one can write her own record if an administrator takes the sticky bit from the root, which is believed once that is put back.

## C4a: gateways vouch

A user's word is what a forger has, but a gateway is trusted and can read the first cell. So the vouching has moved from administrators' clients to the gateways of the volume's cell, and the clients' code is deleted.
A gateway follows the name's forwards by voted reads through the other cells' gateways, and writes the same digest as before, which the last release's clients believe too.
It holds back the answer to the write for up to 2 s meanwhile. A sweep each minute covers older volumes, those made through gRPC, and failures. It also drops the vouchers of volumes that are gone, so none is pushed out any more.
Rules 6 let an operator write that attribute in a root that is held.

| Rejected by argument | Why |
|---|---|
| A voted rule against top-level names that a gateway has not checked | It needs a flag on every write and a change in each variant, and older strays would still need a sweep. |
| A signed statement of the first cell, in an attribute of the volume | Users would see and copy it, a locked volume takes none, and it would end with a rotation of keys. |
| Gateways keep the first cell's forwards in memory | A gateway that restarts during the outage has none. |
| Only the sweep | A volume would be out of reach if the first cell failed within a minute of its making. |

A cell records at most 4,096 vouchers, and later volumes wait for the first cell as before. No new top-level name can be made while the first cell is down, since only that cell knows whether it has the name.

## C14b: one user took every voucher

After one user's 4,096 volumes, nobody's later one got a voucher, since none was ever dropped to make room. A sweep that finds the list full now lists the root once more, to learn whose each voucher is.
A new one takes the place of one whose volume is gone, or else of one whose owner has most, and at least two more than the newcomer's. What is stored and what clients believe do not change
(`TestOneUsersVolumesLeaveAVoucherForAnothers`, `TestAVoucherDisplacesOnlyOneOfAUserWhoHasMore`).

In a full cell the voucher thus comes with one of the next two sweeps, and not before the `mkdir` is answered. To do it at once would let a user cause a listing of the root with each `mkdir`.
A fixed cap for each user was rejected by argument: it takes vouchers from a cell that has one large owner and room to spare.
The bug's first test could never have passed: its later volume was root's and closed, which needs no voucher. It is now a second user's, and fails without the fix.
