# A13: `verify --manifest` listed partial files

## Who found it

Independent testing of the client and the commands on 5b613b91.

## How it showed

A fetched copy failed its own manifest. A bag also spelt `a%0Ab` like a name with a line break.

## Cause

`verify` lacked the rule by which `get` leaves them out.

## Fix

It uses that rule. A bag's line escapes the percent sign of `%0A` and `%0D`.

## Cost

None.

## Test

`archive.TestAManifestLeavesOutPartialFiles`, `archive.TestABagTellsALineBreakFromItsEscape`.

## Attacked

The change was read, and its script passed with and without the trigger.
