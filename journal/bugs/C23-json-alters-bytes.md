# C23: `--json` altered names and values that are not UTF-8

## How it showed

`ls --json` printed the Latin-1 names Müller and Möller alike, and `xattr get --json` printed two binary values alike.

## Cause

The JSON encoder replaces such bytes with U+FFFD.

## Fix

Wherever a command prints a field that has lost bytes, the field is followed by `NAME_base64`, which has the exact ones. For a list of strings, that is a list too.

## Cost

Such records have more fields. Others are as they were.

## Test

`TestJSONKeepsBytesThatAreNotUTF8` in `cmd/ledgerline`, which fails without the fix.

## Attacked

The original reproduction passes, and the test fails with the fix taken out. The rest was attacked only by reading, and nothing was found.
