# SA10: a mount booked one user's write to another

## Who found it

Independent testing of 0.8.0. It was a known issue.

## How it showed

Two users had one file open on root's mount. One overwrote a line, and the other appended and closed. The audit log had one write, by the second.

## Cause

A mount keeps one draft of a file, and saves it in the name of whoever changed it last. A change of the mode or the times made its caller that user too.

## Fix

While the file's cell keeps a log, the mount saves a draft before another user writes, truncates, allocates or sets attributes. If that save fails, so does her call.

The other option was to save once, and repeat the save in each writer's name. Each event would then have a digest that is partly another's work, and a crash between them would lose one.

What remains: Linux writes a mapping's pages back without saying who changed them, and a page can hold two users' bytes. So a mapped write still joins another user's draft.

## Cost

One read of the log's mode when a second user comes to a draft. With a log, users who write one file in turn cost a save for each turn, and those to a file that is half written save that half.

## Test

`TestTheAuditLogHasEachUsersChangeOfASharedFile`.
What remains is still open as SA10, and `test/known/scripts/SA10-a-mount-books-a-mapped-write-to-another` is expected to fail.
