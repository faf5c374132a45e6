# RL1: a vault locked a copy with the wrong mtime

## Who found it

Independent testing of the fixes to the mount's names, rights and `syncfs`.

## How it showed

On a mount that hears no `syncfs`, `cp -a` and `tar x` succeeded, and every file was locked with the time of the copy. A later `rsync -a` failed on each.

## Cause

Each save was followed by an empty change, so that the close would save once more. That change was dated like a write.

## Fix

A save only marks the deposit as unfinished. The close or `fsync` saves the same contents again, with the mtime and the mode that the cell has then.

## Cost

None.

## Test

`TestTheCloseOfADepositThatWasSavedAtEachWriteChangesNoTime`.
