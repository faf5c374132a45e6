# C3: with several cells, a rename was confirmed that never happened

## How it showed

One client kept renaming `/v/file` to `/file`, and another renamed it back. With two cells, a quarter of the confirmed moves out never happened. `Rename("/a/.", "/a")` was also answered `OK`.

## Cause

When the source and a top-level target were one inode, the client made up a successful reply and sent nothing. It read the two at different times, so a file that had just moved from the target to the source passed.

## Fix

The rename is always sent. If the two reads show different versions, the client looks again. Otherwise that version guards the rename, so it cannot replace a forward that has taken the target's place. No other code in the client makes a successful reply to a write.

## Cost

Renaming a file onto another of its own names at the top level now takes a round. If the file changes without pause for the whole patience, the rename is refused as `OVERLOADED`.

## Test

`client.TestARenameToTheTopThatIsConfirmedHasHappened` and `client.TestARenameOfAnInodeOntoItselfIsAnsweredByTheCell`. Both fail without the fix.

## Attacked

The original reproduction passes, and the test fails with the fix taken out. By reading: an inode is stamped whenever it leaves a name (SPEC §8), so the guard on its version also covers the target. Nothing was found.
