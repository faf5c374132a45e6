# M25d: `..` gave the old parent, and a cell that was down stopped the others (M25c)

## Who found it

It was a listed limit. A review of the limits on 5b613b91 found that it bound only the design.

## How it showed

With a certificate that was not its user's own, `open("..", O_PATH)` gave the parent from before another client's move. Paths through the root needed every cell.

## Cause

Such a mount had no `default_permissions`, so Linux did not ask before `..`. A guard asked every cell afterwards.

## Fix

Every mount has the option, and the guard is deleted.

## Cost

See [the decision](../linux-checks-on-every-mount.md).

## Test

`TestAParentThatIsOpenedAsAPathFollowsAMove` and `TestACellThatIsDownStopsNoCallInAnotherOnAMountThatIsNotShared`.

## Attacked

`access`, `chdir`, `ls` and `find -writable` on root's mount with a user's certificate. With `--cache` that found RL5. An `access` of a directory by way of `/proc/self` still goes by root's rights.
