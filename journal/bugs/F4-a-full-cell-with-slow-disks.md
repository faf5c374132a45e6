# F4, F4b: long waits, and a light name refused, in a full cell with slow disks

**Found** in the model cell of `flow` (F4), and by `TestTheHeaviestNameIsRefusedFirst` on a machine whose syncs took 0.47 s (F4b). All figures here are the model's.

## F4

**Cause.** The window held two delays of work, so that it can double. Once the seats have no time to spare, the second only waits before them.

**Fix.** Once a full window's pace has stayed within a tenth for four delays, the second delay counts as at most 0.1 s, and the window is refilled at 1.2 times the pace (`flow/plateau.go`).
Any change of pace ends that for twenty delays. This is the slack for jitter that [an earlier try](../a-rating-that-is-too-high.md) lacked. At a delay of 0.4 s work waits under 0.6 s, where it was 1.07 s.

**Cost.** In 30 mixes of delay and capacity, 29 did within 2% of their earlier work, and one 84% of its capacity in place of 87%. Until the pace is level, and at delays of 0.6 s or more, the wait is as before.

**Test.** `flow.TestAnOverloadedCellIsKeptBusyWithAShortQueue`, which now has the stricter limit, and `TestAShortWindowDoesNotIdleSeatsWhoseDelayVaries`.

## F4b

| Cause | Fix |
|---|---|
| The leader knows no names, and refuses whatever has waited for 0.8 s. | The gateway sends the calls of names that it is not shedding once more (`voter/modest.go`). |
| When a gateway's part shrank below what a heavy name had in flight, nobody there had a turn for over a second. | After 0.6 s a name with little in flight may pass. |
| The least window of slow seats grew by four times the time of a commit. | It grows by twice that. |

With commits and votes each delayed by 0.1 to 0.4 s, two capacities, and the light name at either gateway, 256 runs refused it a weight of 6,724. They now refuse 52, all at 0.3 s or more.

**What failed.** A smaller window alone left a fifth of the test's refusals. Letting bundles wait at the leader for as long as an answer could still come in time gained nothing.

**Cost.** Such a call can take 0.8 s longer to be answered or refused.

**Test.** `flow.TestASlowSyncInAFullCellCostsALightNameNothing` and `voter.TestAModestNamesCallGetsASecondTryAtAFullLeader`.

## Attacked

The outside checker's floods, with elections and on a slow cell, and its elections on slow disks broke nothing in 183,874 answers. Nothing counted the second tries in those runs.
By reading, a second try follows only the refusal of the monitor that had the bundle, has a new ID, and is checked for revocations again.
The model cell has its own copy of the second try, so only the voter's test would notice its removal. No test bounds the light name's wait.

## What is left

F4b stays a known issue for delays of 0.3 s or more. `flow.TestAVerySlowSyncInAFullCellCostsALightNameNothing` is expected to fail: its 64 runs refuse the light name a weight of 40.
