# J14. A `collect --accept-loss` of 0.4.0 that is running ignores a new mark

Found by an independent reading of the manual and the journal of 5b613b91.

## How it showed

On an upgraded cell under rules 5, that command was stopped after its survey. An export was made, the files were removed, and it went on. It removed 6,729 of the 8,000 blobs that the backup named. The plain `collect` of 0.4.0 refused, and removed none.

## Cause

With that flag the old program looks at the store's markers only when it begins. The same holds for the marker of a trash. The old `export` leaves no mark, and makes no common cut.

## Fix

**Open.** The fault is in a program that is already released, and that deletes with its own keys. These ways to stop it from outside were examined:

- Nothing in the store can: it reads no marker again.
- A gateway could refuse its remaining requests. Those are a stat by number and a listing, as an administrator, which the mounts of 0.4.0 send too and which a rolling upgrade must serve.
- A gateway could refuse to tell the past eras to a caller without a new flag, so that no old run begins. The request of 0.5.0 is the same, so every `collect` of both releases would stop working, the harmless ones too.
  A run that began before the gateways were upgraded would still go on.

Once a store has a trash or a mark, no such run can begin ([B2](B2-a-switch-that-left-the-store-unmarked.md)). So it takes one that spans a first mark or the switch.
