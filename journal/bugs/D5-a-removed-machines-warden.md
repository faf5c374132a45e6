# D5: a new machine got a removed machine's warden ID

Found by independent testing of deployments on 5b613b91.

## How it showed

The removed machine booted again, and its warden and the new machine's took the links from each other without end.

## Cause

A new warden was numbered after the highest that was still in the layout.

## Fix

Its number comes from the layout's serial, which only rises. Where an earlier release has already given a number twice, only the warden that [answers at the address](../twin-machines.md) gets links.

## Cost

Wardens that are added have longer IDs, such as `w30001`.

## Test

`cluster.TestANewMachineNeverGetsTheWardenOfARemovedOne`.

## Attacked

Machines were added, drained and replaced by plain `deploy`, by rival runs of `--apply` and by `--watch`, and one that `--watch` had replaced booted first after all were killed. Nothing was found.
