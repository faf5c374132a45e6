# Y24. A copy at the store's address could lack a backup's mark

Found by independent testing of the trash and the store on 5b613b91.

## How it showed

An export fell between the copying and the switch. `store set` accepted the copy, and `collect` later removed the backup's contents.

## Cause

Marks were kept only in the store.

## Fix

The first cell keeps a roll of the finished marks. One that the store lacks makes `store set` refuse, and spares every blob from `collect`, until it is copied or released. `collect` puts the marks of 0.5.0 on the roll.

## Cost

An export ends with a write to the root. Each save reads 28 more bytes for each mark. The roll has the latest 1,024, since refusing a backup for want of room would be worse. A mark that the program of 0.5.0 releases shows as missing until it is released again.

## Test

`blob.TestAMarkThatTheStoreLacksIsMissed` and `blob.TestACollectionPutsTheLastReleasesMarksOnTheRoll`.

## Attacked

Independent testing reran its script, with and without the trigger. Exports and releases worked with a hold on the root, and exports also on cells of 0.4.0 and 0.5.0. It found [RC4](RC4-a-mark-that-a-clone-released.md).
