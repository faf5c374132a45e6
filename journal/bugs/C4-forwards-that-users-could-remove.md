# C4, S7, K39 and C22: a user put her volume in the place of another's

## How it showed

With several cells, a user removed a forward that she had left earlier, and made the name in the first cell. Or she made it in a cell that was not its home, where absolute symlinks then led to hers.
A user who died while she took a name back to a cell left a forward there that nobody else could remove (C22).

## Cause

Forwards were ordinary symlinks, and a cell resolved a symlink's way through its own root as if it were the only cell.

## Fix

Rules 5 (SPEC §19.4). A cell cannot check what another holds, so it cannot know when a forward is obsolete. Only an operator may therefore take one from the root, and a user's move of a name is one write that is never undone.
With the flag `Direct`, a path that goes on from the root after a symlink is `LOOP`, so the client routes it by the map. The flag is a bit that rules 4 ignore, so no client need ask for a cell's version.

## Cost

Only an operator can bring a name back to a cell that it has left. With several cells, an absolute symlink costs further reads.

## What remains

A cell still lets a user make a name whose home is elsewhere, unless it holds a forward for it. An operator who dies while bringing a name back leaves a forward that only an operator can remove.

## Test

`spec/cases/19-forwards.txt`.
