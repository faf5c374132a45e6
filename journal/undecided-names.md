# Undecided names

## The problem

After a loss of writes, an entry of another cell that no forward leads to is a volume whose forward was lost ([TC7](bugs/TC7-a-recovery-hid-a-volume.md)), or a stray ([RK2](bugs/RK2-a-recovery-leads-clients-to-a-stray.md)).
Two fixes had tried to know the strays. Each left those that nobody had been able to check, and took them for volumes. Without a voucher the two histories leave the same state, so only a refusal is right.

## The options

They were weighed on paper, and the last was built.

| Option | Verdict |
|---|---|
| Treat the name as free | That is TC7 again, for files and for a volume that was made just before the loss. |
| Leave the mending unfinished until an administrator decides | `up` would not be ready, and each gateway that starts would need every other cell. Each request's path would be checked meanwhile, and all with `..` refused. |
| A list of refused names in the root | The same check of each path, and a second list to bound. |
| A forward that leads back to its own cell | Chosen. It is voted on and durable, no user can remove it, and every release already refuses such a circle. No request pays for it. |

To adopt, the forward must be replaced in one step, or the name would be free for a moment. No client may move a forward, so the gateway makes one under a random name and renames it.
An entry that still has its forward needs no voucher, so the volumes of older releases and of backups are found as before. An import leads to an undecided entry, as it does to any stray.

## A drop renames the entry

At first `drop` only removed the forward, and left the entry as a stray. A test on real programs showed a mount that had lived through the recovery still going to that stray: it saved and synced `/g` there, while all others saw a new, empty `/g`.
A client believes a home that it remembers for as long as the entry is there, and asks no other cell.

| Option | Verdict |
|---|---|
| Clients forget their homes at a leap | One that is cut off from the cell that leapt does not hear of it, and that of 0.6.0 never would. |
| Rename the entry before the name is freed | Chosen. Every client's memory is then seen to be outdated. The entry can also be reached and removed, and `fsck` passes again. A locked entry can only be adopted. |

`adopt --cell` does the same to the other cells' entries. A mount used to retry an undecided name for 30 s, as it does any refusal, so that `ls -l` of its root hung. It now fails at once.

## The cost

The list of strays is gone, and with it a walk for each top-level file outside the first cell. An administrator must decide on each stray again after each recovery that may have lost writes, and on each top-level file whose forward was lost.
A gateway of 0.6.0 that does the mending still leads to every entry, and an upgraded cell no longer hides its strays from it. So finish an upgrade before an `admit`.
