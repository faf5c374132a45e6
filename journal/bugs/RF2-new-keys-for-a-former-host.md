# RF2: a host that was being replaced was sent a rotation's new keys

Found by independent testing of the fix of [D9](D9-new-keys-for-a-removed-machine.md).

## How it showed

After `cert rotate`, one `--apply` gave a machine's name to new hardware at another `host`. After `cert retire`, clients still accepted a gateway on the old hardware.

## Cause

The fix went by the name, which the cluster file still listed.

## Fix

It goes by the name and the host. The note of who has the new keys has the address, so `cert retire` also asks for another rotation if that has changed since.

## Cost

A change of `host` in the middle of a rotation costs a second one, since nothing tells a new address from a new machine.

## Test

`TestARotationEndsOnlyWithKeysThatNoFormerHostHas`, for the note.
