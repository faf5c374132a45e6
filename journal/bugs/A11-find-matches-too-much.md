# A11: `find` printed entries that did not meet its conditions

## How it showed

Independent testing of the archive's commands on 5b613b91 found it. A Cyrillic pattern in CP1251 found every name of that length, and of two `--hold` conditions only the last counted.

## Cause

Go's regular expressions take every byte that is not UTF-8 for U+FFFD. `--hold` was a single string.

## Fix

Each such byte gets a rune of its own, in the pattern and in the name. `--hold` is a condition like the others.

## Cost

`archive.Glob` returns a `Pattern`, which has `MatchString`, and no longer a regular expression.

## Test

`TestFindTellsApartBytesThatAreNotUTF8` and `TestFindDemandsEveryHoldThatIsNamed` in `client/archive`.

## Attacked

The change was read, and the first case was rerun with and without its trigger. No other case was run.
