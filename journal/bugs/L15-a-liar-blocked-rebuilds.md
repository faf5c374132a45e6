# L15, K20, K21: a liar blocked rebuilds

## How it showed

In a cell of three variants, a liar signed no holding statement, and a second `rebuild` of an honest standby was refused with all six honest copies durable (L15).
If every copy of one variant was condemned with no room for a second store, they waited for each other, and the simulator played the operator who made room (K20).

## Cause

A store could go only on the word of three variants, and one of three may be the liar, or the very variant that waits.

## Fix

Two variants are enough if each has copies on two disks (`custody.addsNothing`). One sound copy then outlasts a liar and a lost machine, as it does with three variants on three machines.

- If the store's own variant is one of the two, the store adds nothing: that variant either lies, or holds the state twice.
- Otherwise the store must be damaged or stranded, and not the last of its variant in the layout, so that one old copy stays until that variant is durable again.

The simulator no longer plays the operator, and its oracle has the new clause.

## A variant with one copy (K21)

Where an honest variant has one copy, its successor and one other variant are all that can vouch, and they may be a rotten copy's heir and the liar. The old store then stayed until an operator moved it.
That protected nothing, since such a liar could give the third word too. So for a store that has been replaced, a variant now also counts if all its executors are durable.
The successor is newer and on the same machine, so no loss of a machine is made worse (`disposal.TestALiarBlocksNoRebuildInAPoolWithoutStandbys`).

With one honest variant left, nothing shows which of two is the honest one, so only `trust` ends a rebuild.
That a liar can slow a resync, or keep the newest checkpoint to itself after `recover`, was not worked on.

## Cost

After such a deletion a liar leaves one honest variant with a copy, but it did before it too. `Sentence` has one new field, which a warden of the last release ignores.

## Test

`TestALiarCannotBlockRebuilds` on real processes, `sim.TestAVariantsExecutorsDoNotWaitForEachOther`, and eight cases of `custody.TestEachClauseOfTheRuleForDeleting`.

## Attacked

The rule's test and the simulator's fail without the new clause. The simulator's oracle counts copies for that clause, and not machines, so only the rule's own test checks those. A second reader found nothing more, by reading.

## Attacked

The latest fix was read by an independent tester, who found nothing.

## What is left

K21 with one honest variant is listed as a limit of the design. `checkpoint.TestARebuildFromTheLastHonestVariantNeedsNoOperator` is expected to fail.
