# H5: `find --csv` let a name steer the terminal

## Who found it

Independent testing of the client and the commands on 5b613b91.

## How it showed

Escape sequences in a name reached the terminal. So they did with `--print0`, and U+009B with `--json`.

## Cause

Each command had to quote names by itself.

## Fix

Standard output and the commands' standard error go through one filter if they are terminals. Pipes and files get exact bytes.

## Cost

None.

## Test

`ledgerline.TestNoNameSteersATerminal`.

## Attacked

The change was read, and its script passed with and without the trigger.
