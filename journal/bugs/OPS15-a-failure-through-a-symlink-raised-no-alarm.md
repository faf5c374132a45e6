# OPS15: `verify` failed through a symlink with no alarm

## Who found it

A known issue, for which independent testing of the operator's tools on 1270936f made a script.

## How it showed

Runs with `--store LINK` counted as the cluster's. When the store was lost, the failed run counted as a look at another address.

## Cause

Only a `stat` of both folders showed that they were one, and that fails just when it matters.

## Fix

A record keeps the last four addresses by which its runs reached the cluster's own store. A failure at one of those is the cluster's. That also covers a bind mount, which reading the symlink would not.

## Cost

A few bytes in each record.

## Test

`TestARunThatFailsThroughASymlinkToTheStoreRaisesAnAlarm`.
