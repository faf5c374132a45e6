# A12: a depositor could put a live formula into `find --csv`

## How it showed

Independent testing of the archive's commands on 5b613b91 found it. The name `caf\xe9;=1+1;.txt` was printed with no apostrophe after its semicolon.

## Cause

`textCell` returned early for text that is not UTF-8.

## Fix

It quotes such text, and then guards it like any other.

## Cost

None.

## Test

`TestANameThatIsNotUTF8CarriesNoFormulaIntoTheInventory` in `client/archive`.

## Attacked

The change was read, and the first case was rerun with and without its trigger. No other case was run.
