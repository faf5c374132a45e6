# RJ6: another process's lock tore a mapping and a short pread

## Who found it

Independent testing of the fixes to the mount's contents, on 511f982f.

## How it showed

Both were halfway through a file that another mount rewrote. After an unrelated `flock` they went on in the new version.

## Cause

A lock moved every view on, and a `pread` showed a pass only if that was long.

## Fix

If the file was replaced as a whole, another process's read-only descriptor gets `ESTALE` for any `pread` beyond the first changed byte that it has read. A mapped view of only such descriptors keeps its version (`mappings.go`).

Wrong guess: that this could go for every descriptor, and after a truncation too. `TestAgainstADisk` has read-write descriptors that work for another process's lock, and they were refused.

## Cost

Such a lock reads `/proc/PID/maps`. A read-only process that relies on another's lock must open the file again after a rewrite, or lock it itself.

## What remains

A mapping still moves on if it shares its version with the locker or a writer, since Linux has one set of pages for them. Both still move on after a change in place.

## Test

`TestAnotherProcessesLockTearsNoMappingAndNoReadByOffset` in `internal/tools/mount`, seen to fail without the fix.

## Attacked

A change in place still tears both readers, as the script in `test/known` now shows. A rewrite in several saves tore a `pread` too ([RW2](RW2-a-rewrite-in-steps.md)), and still does if it leaves holes.

## The second fix

How the file was changed no longer matters. Any lock, shared or exclusive, leaves a bystander's mapping its version, and gives its `pread` `ESTALE`. Dropping only the test for a replaced file passed the script, but an exclusive lock still tore a `pread` after a change in place.
A locker with two descriptors of the file was taken to have inherited the reader's. Its descriptors are now asked which view they are of.

A mapping still moves when its own machine writes the file, or locks it through the same view. Linux has one set of pages for a view, and processes on one machine must see each other's writes, as on a local disk.

`TestAnotherProcessesLockTearsNoMappingAndNoReadByOffset` now has those cases, and replaces the script.

## The second fix, attacked

A lock still tore the mapping of a child of the opener, since only the opener's mappings were looked at. It also tore any mapping if the locker had mapped the newer version.

If no opener maps the older version, the mount now looks at every process. That is one pass over `/proc`, for a lock that finds only bystanders on an older version. Root's mount asks `map_files` which version the locker's mappings are of. No other may.

Tests: `TestALockTearsNoMappingOfAChildOfTheOpener` and `TestALockerThatMapsTheNewerVersionTearsNoMappingOfTheOlder`.

The known test `TestALockTearsNoMappingThatSharesTheLockersPages` shows what remains. The locker must see the newer version, a descriptor cannot be given other pages, and a mapping can be given no error but SIGBUS. To refuse the lock would let any idle mapping stop SQLite.
