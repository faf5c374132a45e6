# C11: the commands took an empty path for the root

## How it showed

With a variable unset, `chmod 700 ""` locked users out of the archive, and `retain -r --mode compliance ""` locked every file until 2100.

## Cause

The commands passed their arguments on unchecked, and a place with no components is the root.

## Fix

One check, before any command runs, refuses an empty argument or an empty value of a flag as `INVALID`. So it covers local folders such as `--dir ""` too, and commands that are added later. Only data may be empty: the value of an xattr, a locator, and the arguments of the command of `lease hold`.

## Cost

A script that passed `--config ""` or another empty flag to mean the default must leave the flag out. Unlike a shell's, a command with one empty path among several does nothing at all.

## Test

`TestAnEmptyArgumentIsRefusedBeforeAnythingIsSent` in `cmd/ledgerline`, which fails without the check.

## Attacked

The original reproduction passes, and the test fails with the fix taken out. An empty second path and an empty name of a hold are refused too. By reading: no command has a hook of its own that would replace the check.
