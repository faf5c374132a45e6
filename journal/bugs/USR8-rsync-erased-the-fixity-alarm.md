# USR8: `rsync -aX` to a mount erased the fixity alarm

## Who found it

Independent testing with users' everyday tools on 1270936f.

## How it showed

Root copied a folder to the mount's top. `status` then said healthy, and `verify --history` was empty, though a file was still damaged.

## Cause

The records are `trusted.ledgerline.verify.*` on the root. The mount listed and removed them like any others.

## Fix

A mount does not list `trusted.ledgerline.*`, and refuses to set or remove one.

## Cost

None.

## Test

`TestTheServicesOwnXattrsAreNeitherListedNorChanged` in `internal/front/mount`.
