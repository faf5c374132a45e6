# No alert fired when the count of bad files was absent

## Who found it

A reading of the fixes after 0.5.0.

## How it showed

With `promtool`: a console that is down, or cannot read the findings of `verify`, silenced ContentsDamaged, and no other rule fired.

## Cause

No rule asked whether `ledgerline_verify_bad_files` exists.

## Fix

The alert ContentsUnwatched.

## Cost

Whoever keeps the sample's job for the console and runs none gets a ticket.

## Test

The last case in `monitoring/alerts_test.yml`, which fails without the rule.
