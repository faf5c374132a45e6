# A15: a `quota set` that died was not mended by running it again

## Who found it

Independent testing of the client and the commands on 5b613b91.

## How it showed

The second run exited 0 with 0 bytes for a volume of 150 MiB.

## Cause

A new account starts at zero, and nothing said that its count had not ended.

## Fix

The write that makes the account puts a mark in the top byte of a limit, which the end of a count takes off. A lost figure would not do, since the root's figures would then never be lowered. An attribute would take a second write, and a locked directory refuses it. Counting at every `quota set` would declare a busy volume full.

## Cost

One more write. The mark lifted a limit ([RM7](RM7-a-lifted-file-limit.md)). A count that an earlier release left unfinished needs `quota recount`.

## Test

`ledgerline.TestAQuotaWhoseFirstCountBrokeOffIsCountedWhenItIsSetAgain`.

## Attacked

The change was read, and its script passed with and without the trigger. Writes after a killed count found RM7.
