# SC10a: an old ejection failed later exports

## Who found it

Independent testing of [the narrowing of SC10](SC10-two-false-copies-feed-an-export.md).

## How it showed

In a pool of three, an executor was ejected as wrong, was rebuilt, and voted again. Later it was killed, or an operator rebuilt it. An `export` then failed, said that it had contradicted the others, and left a sound backup as `FILE.disputed`.

## Cause

An ejection counted as not mended whenever its executor was away, for whatever reason, as long as `status` listed it.

## Fix

An ejection after which three-way voting was restored before the export began is mended. In a small pool that takes a copy of the ejected variant.

What remains: a standby's ejection records no restoration, so it still counts whenever that standby is away.

## Test

The case "since restored" of `TestACopyThatASmallPoolEjectsAsWrongDisputesAnExport`.
