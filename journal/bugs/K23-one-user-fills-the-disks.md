# K23: until an operator set quotas, one user could fill the disks

## How it showed

One user wrote extended attributes, and nothing refused her before the executors' disks were full, which stops the cell.

## Cause

No bound followed from the disks. The rules cannot see them, since executors must agree to the byte, and no default quota is sound:

- **A default limit on the root.** Bytes count holes, so one sparse file would reach it, and all users share it.
- **A default limit for each user.** One user may load ten million files, and an entry can take over 4 KiB. Any limit that admits that admits 40 GB, and protects no smaller disk.

## Fix

The bound comes before the vote.

- A warden reports an executor's disk as short below 512 MiB, or a quarter of a smaller disk, plus a tenth of that store. The last part keeps it ahead of confinement,
  which ends an executor whose folder is twenty times the free space. What one other variant holds beyond four times all the rest counts as free, so a liar's folder does not count.
- If executors of two variants are short, on two machines where there are several, the view has an alarm. Gateways then refuse `Create`, `Mkdir`, `Mknod`, `Symlink`, `Link`
  and `SetXattr` to users, and to administrators who act for one.
- The refusal is `OVERLOADED`, which clients know to say nothing of earlier attempts. `NO_SPACE` would be false for the retry of a write that has taken effect.

## Cost

- Availability: the reserve cannot be used by users. A caller sees an overload, and only `status` names the cause.
- Protocol: `Process.short_of_space`. The last release neither sets nor heeds it, so the reserve holds once wardens and gateways are upgraded.
- A `statfs` for each executor ten times a second, and on a disk that is nearly full a walk of the folders every five seconds.

## What remains

- **K23a.** Without quotas, one user can still use up the room that all share. Engines may keep the room of removed files, so the refusal can outlast a removal.
- **K23b.** Renames, locators and events are not refused. Each is bounded for a file or a watch, but together they can exceed the reserve.
- **K23c.** A liar can bring the refusal about with files that it has removed and keeps open, or where the disk is small beside the honest stores, or if another machine's disk is short too.
- Monitors' disks are not gauged.

## Test

`TestOneUserCannotFillTheDisks` runs a cell on a disk of 640 MiB, and lets one user write for as long as anything is accepted. It replaces a test of the same name that
wrote 64 MiB and then asked for a default quota, which is rejected above. `TestALiarsFolderMakesNoCellShortOfSpace` fills that disk from one executor's folder.
`warden.TestWhenADiskIsShortOfSpace` and `wire.TestNoOneMachineOrVariantMakesACellShortOfSpace` have the thresholds.

## Attacked

Each of the two tests on a small disk fails with its part of the fix taken out. Both passed six runs of six on four busy cores, four of them under the race detector.
In those four the user left 168 MiB or more, where the test demands 12.

The new `TestOneUserCannotFillTheDisks` is stricter than the old in that it fills a real disk. But the old one asked for a limit on the *user*, which would leave room for the others.
`TestOneUserCannotUseUpTheRoomOfAll` (K23a) keeps that demand, and fails. `TestLocatorsCannotUseUpTheReserve` (K23b) shows that locators are accepted while the alarm is on; it does not go on until the disk is full.

**The fix gives a liar a veto that it did not have (K23c).** With two honest folders of a tenth of the disk each, one executor's junk set off the alarm, far below the share at which confinement ends it
(`TestALiarBesideLargeStoresMakesNoCellShortOfSpace`). The fix stays, since that takes a cell on one machine or a second short disk, leaves reads and renewals alone, and has an alarm, where before any user could stop any cell.

By reading: removed files that a liar keeps open do the same; the other tests' volumes have 8 GiB or more, and so are short only when filled on purpose; and monitors' disks need no gauge against a user, since their logs are bounded.

## Listing what is allowed (K23b)

The list of refused writes missed locators, renames and feeds, and would have missed each later kind too. It is now a list of what is allowed: reads, opening to read, closing, removals, and keeping or ending sessions and leases.
A removal can add more bytes of events than it frees, so at half the reserve only administrators remove. Monitors are gauged like executors, and each counts as a variant does.
`TestNoWriteOfAUserUsesUpTheReserve` replaces `TestLocatorsCannotUseUpTheReserve`, and tries the other kinds as well. There is no ballast file yet, so another program that fills two disks still stops the cell.
