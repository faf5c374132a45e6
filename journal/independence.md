# Keeping the variants independent

**The problem.** Voting protects against one variant only if the variants do not share their faults.

**How.** The specification came first. Each variant was written by a different author, from the specification, the
interface, the conformance cases and its row of the design's table, without opening another variant or the reference
model, whose author opened no variant. Each was later tuned by a further author under the same rule.
`internal/deptest` proves from the import graph that a variant imports only `meta`, `record` and the interface, and
that no other program links its engine. Variants write their own encodings of records and replies.

**Disagreements.** The differential test found none between the variants and the model: 36 seeds of 2,000 rounds when
the first three had landed, and every run since. The shared suite found one bug, in the contract of the store (Pebble's
`Load` lost deletions). Ten vague sentences were settled by the model's author before any variant met them
([specification](specification.md)). So few disagreements is a reason for care as well as for comfort: authors could
run the suite against the model while they worked, and so converged on its reading.

**Where independence is thinner than it looks.**

- All authors were given the same hints about speed, and three of four answered the engines' slow scattered writes in
  the same way, with packed blocks. All four now carry a path's resolution from `Prefetch` to `Apply`. The code
  differs; a wrong *idea* about when such a hint is stale could be shared.
- By accident, the Pebble variant's author saw the titles of two other variants' commits, after the store was written,
  and the Badger variant's second author saw two lines of the bbolt variant in a search.
- The host, the request decoder, the Go runtime and the specification are common ([SECURITY](../docs/concepts/SECURITY.md)).

## A likeness that is still there

Pebble, SQLite and Badger each have a sharded, linearly probed map of numbers, of much the same shape. In Pebble's and SQLite's
(`numbermap.go` in each) the hash, `scatter`, is the same to the letter, constants included, and is not keyed. The constants are well
known, and we do not know whether one was copied. Either way the two are not independent there: numbers that crowd one map crowd
the other. One of them should be written anew, with a hash from its own row of the design, by an author who has seen neither.
The few instructions with which bbolt and SQLite prefetch a run of bytes are nearly the same too, but decide nothing.

## Authors who think alike

Version 2 of the rules was written into the four variants by four authors, each told to open no other. Their code for locks came out
the same nearly to the letter, down to the name `wantedLock` and the way a range's end is computed. The specification gives the rule as
one predicate, and each transcribed it. We have no sign of copying, and no proof against it. Three were written anew, by authors who
did not read the old file and were each given another representation. The lesson is that keeping authors apart is not enough: each must be
told *how* to differ. Their code for a file's parents follows the specification's numbered steps, and still has one shape in several variants.
