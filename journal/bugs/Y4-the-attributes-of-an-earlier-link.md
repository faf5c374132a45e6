# Y4: a file came back with the owner and mode of a link that was removed earlier

## How it showed

Independent testing of the trash on 5b613b91 found it. Bob's 0600 file came back as Alice's, with 0666.

## Cause

The first name in the walk gave the attributes.

## Fix

Names with the same contents get the attributes of the latest such record. With `--since`, a file that existed then gets those of its earliest. A name keeps its own record if the other lay behind a more private directory and has a wider mode. See [the design](../undelete.md).

## Cost

The tree is listed twice.

## Test

In `client/archive`, and failing without the fix: `TestLinksComeBackWithTheAttributesThatTheirFileHadLast`.

## Attacked

On rules 7 its script passes, with and without its trigger.
