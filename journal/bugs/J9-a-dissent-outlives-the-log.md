# J9: a dissent outlives the log

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** Two seats outvote a sound third, and no replay settles it. After 30 s the log is trimmed, so a later recovery from the sound store loses the writes since. It says so, and needs `--accept-loss`.

**Fix.** A dissent that needs proof keeps the log for as long as it has room (`certify/room.go`): up to half of what the log may hold, which is 512 MiB or 16,384 checkpoints, while the kept checkpoints fit, and while no disk is short of space.
The size is the log's own, so an election does not renew it. The same log lets a returning copy settle the dissent ([Z2](Z2-a-dissent-was-never-asked-again.md)).

**Cost.** One liar whom nobody can replay can make each monitor hold that much, and the journals and kept checkpoints with it, for up to 68 minutes. It cannot stop the cell that way.

## Why some bound must stay

Take seats a, b and c, with no other copy that can answer. In round r, b differs from a and c. There are two worlds:

1. Only b lies. That is the one fault which the cell must outlast, with no operator, for any time.
2. The copy of a is damaged, and c lies to match it. Only b is sound.

A liar can send whatever a sound copy would, so the monitors get the same messages in both, and must act alike.

In the first world the cell must go on confirming writes. A recovery from b that loses none needs every request since r, since their effects on a were worked out from a false state and do not give those on b.
A client can send requests without end while the state stays small, so no disk holds them all. At some write the cell must either refuse, which lets one liar stop it in the first world, or forget a request, which loses it in the second.

Nor can b run the requests as they come, on a branch of its own. That would keep two states in place of the log, but the clients have been answered from a. A write that was confirmed there may fail on b, and is then lost all the same.

## What was tried

Commit d0e45250 kept the log for up to 68 minutes or 256 MiB. That only moves the loss, and let one liar hold the log, the journals and the kept checkpoints that long, so it was [taken back](L3d-unchecked-rounds.md).

## What an operator has

The other side's stores are kept by such a recovery, and she can export that side first. So the later writes can be copied back by hand.

**Test.** `control.TestTheLogWaitsForAnOperatorToChooseASideWhileItHasRoom` and `TestALiarsDissentFillsNeitherTheCheckpointsNorTheirDisks`.
Two tests of liars demanded the trim after 30 s, which was this bug. They now demand it within half a second of the log being half full.

## Attacked

By reading only, and nothing was found. No test fills a real log to the bound: those above give the certifier its size.

## What is left

The loss beyond the bound is listed as a limit of the design. `control.TestALongLogStillWaitsForAnOperatorToChooseASide` shows the trim, and is expected to fail.
