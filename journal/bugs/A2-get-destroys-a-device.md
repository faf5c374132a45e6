# A2: `get FILE /dev/null` destroyed the device

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. `get` renamed a regular file over a device, a FIFO or `/dev/stdout`. `put /dev/stdin FILE` replaced the file with a symlink. Both exited 0.

## Cause

Any single target but a directory was one to replace.

## Fix

Both refuse a path that leads to a device, a FIFO or a socket when the other side is a file. They also refuse one that ends in a link of `/proc`, since `/dev/stdout` may lead to a regular file.

## Cost

None.

## Test

In `client/archive`, and failing without the fix: `TestNoDeviceOrDescriptorIsTakenForAFile`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. No other case was tried.
