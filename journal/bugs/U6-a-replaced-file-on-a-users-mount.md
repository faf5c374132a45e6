# U6: a file that was being replaced gave `EACCES` or `ESTALE` (Q1) on a user's mount

## Who found it

Independent testing of the mount on 5b613b91. A check of the promises found Q1.

## How it showed

`open` and `stat` failed for a name that always existed.

## Cause

The file lost its name after the lookup. The cell denies an orphan to all but its owner, and only a shared mount let an open of a destroyed file count as having come first.

## Fix

After a denial the mount looks whether the file has left its place, and then treats it as gone. An open comes first on any mount, if the file's last mode allows it to the certificate.
A writer who was denied gets `ESTALE`, and so a second try, since the file may only have moved out of her reach.

## Cost

One more read after a denial. A writer, or a call that changes attributes, still gets `ESTALE` if it loses the race twice.

## Test

`TestAUserReadsAFileThatIsReplacedAfterEachLookup`.

## Attacked

The change was read, and its script passes with and without the trigger. No other case was tried.
