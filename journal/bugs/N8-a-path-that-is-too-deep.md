# N8: a path that is too deep was tried forty times

## How it showed

With several cells, a path of more than 256 steps gave `OVERLOADED` instead of `LOOP` when the cell was slow.

## Cause

A cell says `LOOP` for a forward to another cell too, and that may have gone by the time the client looks for it. So the client tried again,
once for each of the forty symlinks that it may follow, and that outlasted its patience.

## Fix

Partly. If a request has one path, and its first 256 components lead to a directory, the client gives `LOOP` at once.

## Cost

One more read, for a path of over 256 components that gives `LOOP`.

## Test

`client.TestAPathThatIsTooDeepIsNotTriedAgain`.

## What remains

A rename, a link and a short path from a deep directory are still tried forty times. `client.TestNoRequestThatIsTooDeepIsTriedAgain` counts the tries, with the build tag `known`.
