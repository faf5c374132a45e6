# J14. A `collect --accept-loss` of 0.4.0 that is running ignores a new mark

Found by an independent reading of the manual and the journal of 5b613b91.

## How it showed

On an upgraded cell under rules 5, that command was stopped after its survey. An export was made, the files were removed, and it went on. It removed 6,729 of the 8,000 blobs that the backup named. The plain `collect` of 0.4.0 refused, and removed none.

## Cause

With that flag the old program looks at the store's markers only when it begins. The same holds for the marker of a trash. The old `export` leaves no mark, and makes no common cut.

## Fix

**Fixed where the run goes through a new gateway, and open otherwise.** The fault is in a program that is already released, and that deletes with its own keys.

The first analysis held that a gateway cannot tell that program from 0.5.0, or from a mount. It can. Release 0.4.0 offers only `ledgerline/1` in its handshake, and 0.5.0 gets `ledgerline/2`.
And the old `collect` removes nothing before it has walked the tree, which comes after its last question about a file. So a gateway refuses the listing of the root, with `INVALID`, on an administrator's
connection of `ledgerline/1` that either began a collection, or has only asked for inodes by number, as a run does that began on another connection.

| Other way | Why not |
|---|---|
| A marker in the store | The program reads none again. |
| Refuse the past eras to callers without a new flag | That call is gRPC, where both releases look alike, so the `collect` of 0.5.0 would stop too. |
| Refuse its first request, a stat of the root as uid 0 | Every mount of 0.4.0 sends that too. |
| Refuse every listing of the root to administrators of 0.4.0 | Their `ls /` must work during an upgrade. |

## What stays, and whether it can be fixed

Once a store has a trash or a mark, no such run can begin ([B2](B2-a-switch-that-left-the-store-unmarked.md)). So each case takes a run that spans a first mark or the switch.

| Case | Is a fix possible? |
|---|---|
| The run's gateway is of 0.4.0 or 0.5.0. | Nothing can stop the run: it talks only to released programs, and reads nothing more from the store. `export` could only go round it. It could refuse every cell with an older gateway, which forbids the backup before an upgrade. Or it could keep every blob under a second name, which doubles a bucket and needs a new step in each restore. Neither was built. |
| The run loses its connection after its last question about a file, and before its listing. | Only by refusing `ls /` to administrators of 0.4.0, since the new connection shows nothing else. |
| The `export` of 0.4.0 leaves no mark. | Not at the gateway, which sees gRPC calls alone. This case was read, not run. |

No later release can close the first case. Stop the old run just before it removes a blob, when it has made its last request and its last reading of the store. Whatever other programs do from then on, its next act is that removal, with its own keys.
A backup can survive that only by not naming the blob, or by a second copy which the run has not listed. And `export` cannot know whether such a run exists, since a stopped one and a dead one leave the same traces.
So it would have to refuse, or copy the whole store, on every cell that ever had an older gateway. The `export` of 0.5.0 on such a cell runs none of this release's code at all. Only the operator can end the run, or withdraw its keys.

## Cost

The plain `collect` of 0.4.0 is refused too whenever it has found garbage, since the flag does not show in its requests. The refusal has only a code, as `ledgerline/1` carries no more.
An administrator's program of 0.4.0 that asks for nothing but inodes by number on a connection, and then lists the root with no limit, is refused that once. Such connections' requests are decoded twice.

## Test

`gateway.TestOnlyAnOldCollectionIsRefusedItsWalk`. The script `J14-an-old-collect-ignores-a-new-mark` shows the first open case, and is expected to fail.
With `--upgraded --restart` it lost 2,214 of 3,000 blobs before the fix. It now loses none, with or without the restart.

## Attacked

By reading. The argument holds that nothing can stop the old run. It does not show that a new `export` must lose by it: one that refused every cell of rules 5, or kept a second copy, would not. So that part is a choice of cost.

## Ended in 0.7.0

By [dropping the old releases](../dropping-old-releases.md), which is the choice of cost above. No gateway speaks `ledgerline/1`, so the `collect` and `export` of 0.4.0 cannot connect, and the code that recognised their requests is gone.
A run that was stopped before its last removal must have made its walk under rules 5 or 6, and this release exports only cells of rules 7, so its backup is later than that walk and names nothing that the walk found dead.
The script is replaced by `TestACellOfRules5ComesForwardByWayOfTheLastRelease`, which runs the old `collect --accept-loss` and `export`, and by `gateway.TestTheFirstBareProtocolIsRefused`.
