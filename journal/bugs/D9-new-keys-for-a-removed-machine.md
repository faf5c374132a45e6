# D9: a machine that was being removed was sent a rotation's new keys

Found by independent testing of deployments on 5b613b91.

## How it showed

After `cert rotate`, one `--apply` that also removed a machine, and `cert retire`, clients still accepted a gateway on that machine.

## Cause

A machine stays in the layout until its nodes have left, and every machine of the layout was sent its folder.

## Fix

Neither `--apply` nor `--watch` sends a new series to a machine that the cluster file does not list at its host. It gets the layout with a deputy of the series that it has. They note in the deployment's folder who has it, and `cert retire` asks for another rotation if one of those has been removed since.

## Cost

A machine that is removed in the middle of a rotation costs a second one. Folders that are copied by hand, with no `--apply` or `--watch` to see it, are not noted.

## Test

`TestARotationEndsOnlyWithKeysThatNoRemovedMachineHas`.

## Attacked

A machine that keeps its name and gets another host was still sent the keys ([RF2](RF2-new-keys-for-a-former-host.md)), and the leader's machine could no longer be replaced in a rotation ([RF3](RF3-a-leader-without-the-layout.md)).
