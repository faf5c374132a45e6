# R19a: all of a variant's stores were given up at once

**Found by** reading the design of committed layouts for faults.

**How it showed.** Only in a test of the rule. With two variants ready, all executors of the third moved together. Had one of the two then refused to serve, the lost machine's return would not have helped.

**Cause.** Nodes that are down all moved in one layout.

**Fix.** While only two variants are ready, the last executor of another stays until one that has moved is ready. A plain run cannot split a removed machine's nodes, so it refuses and names `--apply`.

**Cost.** Two resyncs run in turn.

**Test.** `deploy.TestOneCopyOfAThirdVariantStaysWhileOnlyTwoAreReady`.

**Still open** for a variant's only executor. Holding it back would leave the cell on two votes for good. It needs a further executor for the time of the move, or a way to give the old store a new key. `deploy.TestAVariantsOnlyStoreCountsUntilAnotherIsFilled` shows it.

**Attacked.** The change was only read, and no fault was seen.
