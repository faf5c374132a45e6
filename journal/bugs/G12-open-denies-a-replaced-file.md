# G12: `FS.Open` denied a readable file that was being replaced

## Who found it

Independent testing of the client and the commands on 5b613b91.

## How it showed

39 of 567 opens gave `fs.ErrPermission`.

## Cause

The right to read was checked by number, and another's orphan is `ACCESS_DENIED`.

## Fix

If that check is refused or finds nothing, the mode that the path gave decides. `Client.List` looks its path up again in the like case.

## Cost

None.

## Test

`client.TestAReadableFileThatIsReplacedAsItIsOpenedIsNotDenied`, `client.TestADirectoryThatIsReplacedAsItIsListedIsFound`.

## Attacked

The change was read, and its script passed with and without the trigger.
