# RF3: in a rotation, `--apply` could not replace the leader's machine

Found by independent testing of the fix of [D9](D9-new-keys-for-a-removed-machine.md), which brought it. No release had it.

## How it showed

After `cert rotate`, an `--apply` that replaced the leader's machine by a new one gave up: "d does not hear the leader of cell-0".

## Cause

The machine that was leaving was sent nothing, so its monitor did not know the new machine's warden, and refused it. Nor did it hand over the lead, since it had no new keys to restart for.

## Fix

It is sent the layout, with a deputy of the series that it already has, which `cert retire` ends. The layout has the rotation's secret, so that is drawn again when the machine is dropped.

## Cost

A former `host` of a machine that stays is not dropped in that way, and keeps the secret until the next rotation. That only rations handshakes, and gets nobody a link.

## Test

`TestAMachineThatLeavesInARotationLearnsOfItsSuccessorAndGetsNoNewKeys`.
