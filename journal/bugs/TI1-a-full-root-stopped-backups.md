# TI1: a full quota of the root stopped backups

## How it showed

Independent testing of the operator's tools on a8b21141 found it. Every `export` failed with `NO_SPACE` after copying the whole cluster. The roll of marks had brought that.

## Cause

The roll lengthens an attribute of the root, which counts against its quota.

## Fix

If the cell refuses that write for room, or takes no writes, `export` and `collect` only check the assignment. The next collection that can write adopts the mark.

## Cost

Until then the cell would not notice that the store had lost that mark. Before rules 7, `store set` still refuses with `NO_SPACE`, until the root's quota is raised.

## Test

`TestAFullRootStopsNeitherAMarkNorACollection` in `blob`.

## Attacked

With the root far over its quota, two exports and a collection succeeded, and `fsck` passed the first backup. Nothing was found.

## The second fix: a rule

Under rules 7, no quota refuses an operator's write of the root's own attributes: the names that a locked root takes too. They are still counted, so they can take the root a little past its limit.

Tests: `TestAFullRootTakesAStore` in `blob`, which fails without the rule, and `spec/cases/10-settings.txt`.
