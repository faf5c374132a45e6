# N8: a path that is too deep was tried forty times

## How it showed

With several cells, a path of more than 256 steps gave `OVERLOADED` instead of `LOOP` when the cell was slow.

## Cause

A cell says `LOOP` for a forward to another cell too, and that may have gone by the time the client looks for it. So the client tried again,
once for each of the forty symlinks that it may follow, and that outlasted its patience.

## Fix

If a request has one path, and its first 256 components lead to a directory, the client gives `LOOP` at once.
In any other case it finds the last directory that the path reaches, and goes on from there by number. A single step follows no symlink, so its `LOOP` is final.

## Cost

One more read, for a path of over 256 components that gives `LOOP`, and for one that meets a forward.

## Test

`client.TestAPathThatIsTooDeepIsNotTriedAgain`, and `client.TestNoRequestThatIsTooDeepIsTriedAgain` for a rename, a link and a short path from a deep directory.

## Attacked

A second reader found its test unchanged from the one that was expected to fail, and tried nothing further.
