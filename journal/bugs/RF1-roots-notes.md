# RF1: a command of root's locked the owner out of the deployment's folder

Found by independent testing of [the permits](../permits-to-begin.md), before any release had them.

## How it showed

Root ran the first command with `deployment/client.toml`. The folder's owner then got "permission denied" from `deploy --apply`.

## Cause

Client commands now write `founded/CELL` in that folder, and only its maker could read it. `begin` wrote its permit in the same way, so a warden could not read root's.

## Fix

Root gives each note and permit, and its directory, to the folder's owner.

## Cost

None.

## Test

`warden.TestRootsNotesAndPermitsBelongToTheFoldersOwner`.
