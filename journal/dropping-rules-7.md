# Dropping rules 7

## The problem

0.8.0 served rules 7 to 9, and the nodes and clients of two earlier releases. The mount and `put` each had a second way to deposit, the gateway repeated writes without `unanswered`, and the logs had three formats to write.
The trusted code had about 30 lines to spare under its bound.

## What was chosen

The way of [the last drop](dropping-old-releases.md), one release later: rules 8 and 9, and link protocols 5 and 6. These things differed.

### The word "brought forward" meant rules 7

A warden whose folders look too old starts once any monitor says that the cell has been brought forward. In 0.7.0 that is a flag, which every monitor of a cell of rules 7 sets.
Kept as it was, a machine that booted with 0.8.0 in such a cell would have taken its folders for a stale copy, and written to them. A warden of 0.7.0 passes the same flag on to the monitors that it starts, so a rolling upgrade would have skipped the check too.

| Option | Outcome |
|---|---|
| A second flag | One more at every drop. |
| Go by the link's protocol | The warden of 0.7.0 would still pass its flag on. |
| **Send the rules in the same field** | Chosen. On the wire a flag is the number 1, and 0.7.0 reads 8 as true. The node's configuration has a new name for it, so the old flag is ignored. |

### A machine with one executor

A warden believes old folders only of a monitor or of two variants. With less it used to start its executors, and a standby then applied the old cell's checkpoints in this release's formats.
It now takes an executor's own folder for the cell's rules until a view comes, and so does not start it. It writes only its note of the instance there. The cost is that a stale executor waits for a leader.

### The migration

The monitors no longer follow the flags of the migration to rules 6. Release 0.7.0 refuses a cell that is migrating, so none reaches rules 8.

### What is left for 0.7.0

Its gateways need `View.binds_terms`, and its executors `Process.log_format`. This release sends both, and reads neither.
A recovered log still begins with an empty entry.

### Wardens of 0.6.0

0.7.0 let them run on, and asked that they be restarted before this release is installed. Tried once on three machines without that: they restarted the monitors and gateways, lost their links to those, and left one standby down.
The cell served throughout, lost nothing, and was healthy once the first warden had been restarted. No stamp can keep them out, since they write the same version of a node's configuration as those of 0.7.0.

### Clients of 0.6.0

They speak as those of 0.7.0 do, so no gateway can refuse them without refusing those too. They are unsupported, and the upgrade's steps say so.

## Tests

| State that only rules 7 made | Now |
|---|---|
| Deposits whose period ended in an outage, and locks that had pinned only some parents | Added to `varianttest/testdata/old-state.txt` by the model of 0.7.0. Six cases `load` what they used to make. |
| Segments in formats 2 and 3 | `wal/testdata/release-0.7.0`. |
| A trash from before the switch | Its tests go by the time of day, so a frozen one would not do. `gatewaytest.Cell.LeaveRules7` takes from the state what those rules did not record. |

Many tests ran under rules 7 only because every file with two links was locked in steps there. They now give the file a reach that is too wide.
Random runs no longer reach `OVERLOADED` for want of retry units, since rules 8 have spare ones. The tests of limits do.

One trap: the client's cache passed on every request that "needs newer rules than 7", which was how it left out the flags that it does not heed. It now names those flags.

The known issue AU2, that a refused client of 0.6.0 does not say why, went with that release. Its fault lay in that client.

## Two deletions were wrong

A comment said that 0.6.0 heeds no limit on the size of a checkpoint's part, so the allowance for whole parts went. But the comment was written before 0.7.0 was named, and that release heeds none either.
A new standby on a crowded link would have dropped every part from an old peer. A second reader found it, and the code and its test are back.

A reading of all the other deletions against 1270936f found one more. A mount looks for another that has patched its part, which was thought to need 0.6.0. But a mount of 0.7.0 can do it too, by CLI1, and a vault would then lock the mixture.
That code is back as it was. No test sets that scene with a mount of 0.7.0. The variants' deletions were not read, and rest on the tests that go back to that release.
