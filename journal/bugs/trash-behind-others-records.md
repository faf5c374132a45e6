# A user could not list her records behind very many of others'

## How it showed

An independent reading of the gateway of 5b613b91 suspected it. The test below then showed it: a listing that is cut off begins again at the same place, and never ends.

## Cause

A user is not shown others' names, so the gateway could give her no position among them, and read on within one request.

## Fix

After a page with nothing for her, it gives her an encrypted position. She asks for that with the flag `WithDetails`, and returns it in `ToPath`. Only that process can open it, and another gateway begins again at her last plain position. An old client is served as before, but by whole pages.

## Cost

A round trip for each such page, and an addition to the protocol that either side may lack.

## Test

In `client/archive`, and failing without the fix: `TestNoRequestOfAUserReadsAllOfOthersRecords`.
