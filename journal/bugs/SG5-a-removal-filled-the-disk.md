# SG5: the removal that should make room filled the disk

**Found by** independent testing of full disks.

**How it showed.** Files had taken a disk of 2,500 MiB down to its reserve. An administrator's `rm -r` left 10 MiB, and every executor stopped.

**Cause.** A removal writes the whole node to the trash, and the engines free the old record later or never. Nothing refused an administrator's removals.

**Fix.** Wardens report a disk that is down to a quarter of its reserve. Once fewer than two variants have a disk with more, gateways refuse every removal, and an alarm says to drop the trash.
So removals still go on while other machines have room. The note that `trash drop` leaves for users was refused on a nearly full disk, and is now let through.

On a disk of 1,800 MiB `rm` was refused with 90 MiB free. Dropping 10,108 records gave nothing back within 20 s. Rebuilding one executor left 338 MiB, and all nine 1,198. The second `rm` then ended well.
Half of that disk was logs with their spare files.

| Rejected by argument | Why |
|---|---|
| One removal for each record that is dropped | The engines' garbage would still grow, and each gateway would have its own count. |
| Giving the logs' spare files back when the disk is short | Users would fill that room before the removal needs it. |

**Cost.** The way out can need `ledgerline rebuild`. `Process.all_but_full` is new, and 0.7.0 neither sets nor heeds it.

**Test.** `test.TestRemovalsLeaveRoomToDropTheTrash`, `wire.TestRemovalsStopOnlyIfUnderTwoVariantsHaveRoom` and `store.TestAStoreInUseGivesBackTheRoomOfWhatIsDeleted`.
