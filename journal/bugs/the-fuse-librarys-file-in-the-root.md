# The FUSE library's own file showed in the root

## Who found it

Independent testing of the clients and connectors on 1270936f.

## How it showed

Root's `ln` of `.go-fuse-epoll-hack` made a request panic, and gave `EIO`.

## Cause

The library answers for that name itself, with an inode that the mount does not know.

## Fix

Once the mount has started, a lookup of that name in the root gives `EINVAL`.

## Cost

A file that another client gives that name in the root still cannot be reached through a mount.

## Test

`TestTheLibrarysOwnFileIsNotShown` in `internal/front/mount`.
