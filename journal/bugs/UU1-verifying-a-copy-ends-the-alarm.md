# UU1: verifying the second copy ended the first store's alarm

## How it showed

A trial as a new user damaged a blob, ran `verify`, and then `verify --store COPY`. `status` said healthy while the file could not be read.

## Cause

Findings and results were kept by inode and path alone, and a copy passes every test of a store's identity.

## Fix

[Runs at another address](../verify-findings.md#runs-at-another-address) has the options. The reverse is mended too: damage in the copy alone raised the cluster's alarm.
A resumed run skips the files that are not in the set, so a run's checkpoint stops at a file that is bad only in the copy.

## Test

`client/archive/vantage_test.go`.
