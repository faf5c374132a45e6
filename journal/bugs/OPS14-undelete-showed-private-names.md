# OPS14: `undelete` showed private names

## Who found it

A known issue, for which independent testing of the operator's tools on 1270936f made a script.

## How it showed

A private directory was emptied and then opened. `undelete` put the names and a symlink back, and another user read them.

## Cause

Only a file's own mode was narrowed, and no mode hides a name or a target.

## Fix

In place, a name that more users could now list is refused, unless the caller gave it as the path. Such a symlink is always refused. With `--to` all comes back, beneath a top that is for its owner alone.

This reverses [an earlier choice](../undelete-and-opened-directories.md) not to refuse. A refusal loses nothing, and what somebody has read cannot be taken back. Closing the live directory for her would undo its owner's `chmod`.

## Cost

The cell knows only that a directory was opened or moved, and not how it was. So after a `chmod g+w` or a move of a public directory, what was removed earlier needs `--to`, or a `chmod 700` for the run.

## Test

`TestAnOpenedDirectoryGetsNoNameOrTargetThatItHid`.
