# TH11: a neighbour's unsaved write gave a reader parts of two versions

## Who found it

Independent testing of the clients and connectors on a8b21141.

## How it showed

A reader was partway through a file with a draft, and another mount rewrote it. After the merge or the conflict, it read on in the new version.

## Cause

Passes were broken only for views that kept a version, and none does beside a draft.

## Fix

A merge and the loss of a draft break passes by the same comparison (`pass.go`). A descriptor's own write no longer spares it, and a write that is refused breaks none.

## Cost

A draft that is dropped under a reader fetches the saved contents to compare.

## What remains

A mapping is moved on by a write on its own machine, as the manual says.

## Test

`TestAReaderNeverReadsOnFromADraftIntoARewrite` in `internal/tools/mount`, seen to fail without the fix.

## Attacked

Only by reading, and through [RW2](RW2-a-rewrite-in-steps.md), which hid from these passes too that a file was replaced.
