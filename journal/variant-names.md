# The variants' names

## The problem

The variants were called `pebble`, `bolt`, `sqlite` and `badger`, after the engines of their first versions. Each has since got a store of its own,
so `status` credited a new store of under 3,000 lines with SQLite's testing. They are now `lsm`, `btree`, `isam` and `pagelog`, after their kinds of store.

The name is also an identity. It is in certificates, layouts, the monitors' seats, ejections and quarantine, and nodes tell variants apart by comparing it.
If one cell had both `pebble` and `lsm`, two copies of the same code could win a vote.

## The options

| Option | Verdict |
|---|---|
| Rename a running cell node by node | Not built. Nodes of 95de1ea compare strings, so they would count the two names as two variants, and a quarantine of `pebble` would not hold `lsm`. |
| Rename in one round, at `switch-rules 6` | Not built. Every executor would need a new certificate at that round, and kept evidence would still have the old names. That is much trusted code for a label. |
| Keep the old names inside, and show the new ones | Not built. An alert or a script that selects `variant="bolt"` would silently match nothing after an upgrade, and the logs would differ from `status`. |
| **A cluster keeps the names that it was made with** | Chosen. Flags and cluster files take either name, and are turned into the cluster's own before a layout is made. A layout with both is refused. |

Cells that are added to an older cluster get its names too, since its wardens may still be those of 95de1ea. An import makes a new cluster, with the new names.
The strings that stores write, such as `ledgerline pebble 2.3`, are formats and have not changed.

## Finding the program

The first idea was an alias in the warden, from `pebble` to `ledgerline-executor-lsm`. It fails in both directions. A warden of 95de1ea runs on through an upgrade
and watches `ledgerline-executor-pebble`, so its executors would stay old. And going back replaces only that file, so a new warden would go on running `lsm`.
So a release has four links with the former names, and a warden runs the name that its layout has. Only if that file is missing does it take the current name.

## Refusing the layout is not enough

`up` of 95de1ea accepts `--variants pebble,lsm,btree`, and its warden then starts this release's nodes without this release's check of the layout.
`TestAnOldAndANewProgramOfOneVariantWinNoVote` does that, upgrades the monitors and gateways, and stops `btree`. With only the layout's check, the old `pebble` and the new `lsm`
answered a read together within 4 ms. The voter, the judge's majority and the check of evidence now take the two names for one. In a cell with one name for each variant
this changes no result, so it needs no new rules. Seating and the guards of durability still compare strings, and rely on the layout's check.
