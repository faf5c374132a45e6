# RJ2: a merge replaced an mtime that was set later

## Who found it

Independent testing of the fixes to the mount's contents, on 511f982f.

## How it showed

Another mount saved a write and then set the mtime. The close of an earlier write replaced that time.

## Cause

Nothing told a time that was set from that of the other's write.

## Fix

A list of writes has the mtime of its save. Another one has been set since, and stands if the mount learned of the save after its own last write.

## Cost

Up to ten bytes in a list.

## What the first fix left

A save that replaces the file has no list, and the cell may date one that is not the owner's. A time that is set after those, or before the other's save, is still replaced.

## Test

`TestAMergeKeepsAnMtimeThatWasSetAfterEveryWrite` in `internal/tools/mount`, seen to fail without the fix.

## Attacked

A time that is set after a rewrite was still replaced.

## The second fix

A list also says when its mtime was decided, so a time that was set before the other's save stands if it was set after this mount's last write. That compares two machines' clocks, and costs up to ten more bytes.
Where a save records no mtime, one stands if no write of that save can have given it: it is over 2 s older than the replaced contents or the recorded write, or as far in the future.

A replacing save does not say when its time was set, so that counts as set at the save. If this mount wrote between the two, a local disk would show the write's time instead.

Test: `TestAMergeKeepsALaterMtimeWhateverSaveCameWithIt`, six of whose twelve cases fail without the fix.

## What remains

A time between the former mtime and the present is still replaced after such a save, as the script in `test/known` shows. The cell then holds the same as if the other had written at that time and saved later.
Letting it stand would hide the merge from whoever goes by the mtime. A list for every save would end it for mounts, at one more object in the store for each file. That was not built.

## The third fix

| Save | Option | Verdict |
|---|---|---|
| It replaces a file, or fills an empty one. | Store a list. | Chosen, at one more object for each such save. |
| It is not the owner's. | Record the mtime. | The list has it already, as the time of the last write. The cell takes that or its own present, which equals the ctime. Any other was set. |
| It is a new file's first. | Store a list. | That would double the objects and syncs of nearly every file. |
| | Store one if another mount has the file open. | No reply says so. |
| | Let the time stand in doubt. | It hides the merge from `rsync`. |
| | End each write's time in 777 ns. | Chosen. It costs nothing, and moves a time by less than a microsecond. |

A `touch` after a save without a list leaves the mtime equal to the ctime, and so does a save that the cell dates. The attributes are the same, so a merge replaces that present with a later one.
A save by a mount of 0.6.0 that replaces a file has neither a list nor the mark, so its time now stands, as on a local disk.

Tests: `TestAMergeKeepsARecentMtimeThatWasSetAfterAnySave` and `TestAMergeKeepsTheTimeOfATouchAfterARewrite`, which replace the script.

## The third fix, attacked

Seven orders of writes, closes and `utimes` were run on three kinds of save, beside a new mount and one of 0.6.0. Two gave an mtime from before the last write, which hides that from `make`.

- A mount of 0.6.0 wrote first and saved first. Its time lacked the mark, and so passed for one that was set. A recent time from before this mount's write now gives way, if contents were replaced without a list and it is no whole microsecond.
- A new file's mtime was set, this mount wrote, and then the file was saved. A first save now has a list if its mtime was set over 0.1 s before. `cp -p`, `tar` and `rsync` seldom take so long.

Test: `TestAMergeGivesNoMtimeFromBeforeItsOwnWrite`.

What remains takes a save without a list: a `touch` after it is replaced with a later present, and a time that came with it counts as set at the save. The known test `TestAMergeKeepsTheTimeOfATouchAfterAFirstSave` shows the first.
A list for every save would end both between mounts, at twice the objects for nearly every file. Other clients store none.

## The fourth fix

The attributes after a `touch` are not those of a save after all: it sets the atime too, and no save does. A time that is all three of atime, mtime and ctime now stands, whichever client has set it. That costs nothing.

`touch -m` leaves the atime. A mount now gives the same mtime once more, which moves the ctime past it, at one more write for that call alone. To date it by the mount's clock would save the write, but that clock may be wrong.

Test: `TestAMergeKeepsTheTimeOfATouchAfterAFirstSave`, now an ordinary one, with both kinds of `touch` after a mount's save and the API's.

What remains is a present mtime alone, from a client that makes no such mark. A save, and then that, leaves the same attributes and version as two saves that the cell dates, and the first has no list.
The merge must give two saves a later time, or `rsync` would miss it. So the merging mount cannot be right about both. The known test `TestAMergeKeepsAnMtimeThatTheAPISetsToNowAfterAFirstSave` shows it.
A recent time that `touch -r` copies from another file has the mark of a write, and is replaced too. The attributes are those of a save of a write at that time, followed by a `touch -a`, and there the mtime must give way.
Nor does a save without a list say when its time was set. For a new mount that leaves the 0.1 s before a first save, and to end that would take a list for each file that `cp -p` or `tar` makes.

## The fifth fix

Every save of a mount now has a list, which ends both cases between new mounts. The 777 ns and the 0.1 s are gone. It costs a second object for each new file, which was not timed.

| Cheaper place for the dates | Verdict |
|---|---|
| The locator's `RANDOM` | It has 60 bits to spare, and in a folder those keep other users from the blob. 0.6.0 refuses a longer name. |
| The blob | 0.6.0 checks all of it against the digest. |
| A list only if the mtime was set | It leaves `touch -r`, which comes after the save. |

The fourth fix was wrong that a save and a touch look like two saves. The locator names the version that its save replaced, so it shows whether the save was the last change.
A present mtime that equals the ctime of a later change now stands, whichever client set it. So API clients need no mark. A first save by 0.6.0 no longer hides a later write either.

Tests: `TestAMergeTellsTheAPIsTouchFromItsSecondSave`, the setters "copied" and "by the API" of `TestAMergeKeepsARecentMtimeThatWasSetAfterAnySave`, and `TestAMergeGivesNoMtimeFromBeforeItsOwnWrite`, which no longer waits before the save.

## Why the rest has no fix

It takes a save whose client recorded no dates. Take a recent time T from before this mount's write. A save of a write at T and then a `chmod` to the same mode leave the same attributes, version and store as a save and then a setting of T.
T must give way in the first and stand in the second. It gives way, since an early mtime hides a write from `make`. The known test is `TestAMergeKeepsARecentMtimeThatIsSetAfterTheAPIsSave`.
Likewise, a time that came with such a save may have been chosen before this mount's write or after it, and only that client knew.
Our own API clients could store lists, but 0.6.0 and programs that use the protocol directly would not. The first case can also be ended only so, or by a new field in every inode, which 0.6.0's cells cannot hold.

## The sixth fix

Under rules 9 a regular file has the part *touched*: when it was given an mtime by a write that was no save. A save clears it, and a merge reads it with one more `Stat`.

| Option | Verdict |
|---|---|
| Record every mtime that a client gives, also with a save. | 13 bytes in every file that a mount saves. It would still not say when a client without a list chose that time. |
| A bit in the attributes | Their byte of extras is full, and old clients must read them. |
| Only a setting by itself, in a section that a `Stat` asks for | Chosen. It costs 12 bytes in a file whose mtime was set after its last save, as `rsync -t` does. |

The fifth fix's use of the locator's version was wrong. Versions are the cell's write numbers, so after any other write in the cell a save passed for a later touch, and a merge then kept the mtime of another version. A `chmod` after the save did the same. That guess is deleted, for rules 8 too.

An mtime that comes with a save without a list counts as set at that call, which is all that the cell is told. If it looks like the time of a write it gives way, which is the mistake that `make` and `rsync` survive.

Test: `TestAMergeKeepsOnlyAnMtimeThatWasSetAfterTheAPIsSave`, which replaces the known one, and the case `08-touched.txt`.
