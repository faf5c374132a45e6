# Layouts that the cell commits

## The problem

Nothing replaced a lost machine. Three machines of nine, lost 20 s apart, took every gateway with them, and raised no alarm.
`deploy` learnt a cell's state only through a gateway, and refused while any other node was down. Replacing a site took seven runs,
and copied one store three times. Two copies of the administrator's folder could each move a monitor to another machine, in the same generation, and both twins would count.

## The protocol

A *cell layout* is one cell's part of a layout: its nodes with their machines, generations and addresses, a serial, and the hashes of its
parent and of up to 63 earlier ancestors. The authority signs each cell layout, and the whole layout. All this is in a comment line of `layout.toml`, which the last release skips.

| Message | From, to | |
|---|---|---|
| Survey | `deploy` to a warden, over mutual TLS | Answered with the warden's layout and, for each cell, the committed cell layout, the leader's view, and each monitor's word on whom it has not heard. |
| Offer | `deploy` to a warden | A signed cell layout. A newer cell layout in the machine's folder is an offer too, so plain `deploy` takes the same way. |
| `Processes.offers` | A warden to the monitors | Repeated until it is committed or overtaken. |
| `Round.layout` | The leader to the log | Only if the authority signed it, none is in flight, and it descends from the committed one. |
| `DisposalReport.layout` | Each monitor to a warden | The committed cell layout, if the warden's is older. |
| Delivery | `deploy` to a warden | The machine's folder, which `--apply` writes only after the commit. |

1. **A cell's committed cell layouts form one chain.** Of two children of one parent, the log takes the first.
2. **A warden runs the newest cell layout that a monitor has reported as committed**, and notes it on its disk. Its folder gives it keys and settings, and moves nothing.
   A warden with no note starts a node that has ever moved only if it holds that generation's key already. So each generation of a node runs on one machine.
3. Which copy of a monitor counts is still decided by successions in the log. They are unchanged, and rule 2 is what they assumed.
4. Monitors take the gateways and executors from the committed cell layout. A leader begins a new term when that set changes, so that no soft state outlives it.
5. `deploy` keeps no state that matters. Each step begins with a survey, and builds on the committed cell layouts and the newest signed layout.
   A run that was killed and a stale copy of the folder are the same case.

**What a cell can afford.** A node that is down costs nothing to move, so long as a majority of the monitors stays, and copies of three variants (or of two, if at most one variant has
another copy away). A working node is given up only while all others of its kind are ready. `--watch` moves only nodes that are down, on a machine
whose warden a majority of the monitors has not heard for `--replace-after`.

**A machine that comes back** starts its old nodes, which its peers refuse by their generation. The first monitor that its warden reaches reports the cell layout, and it stops them.

**Where nothing can be committed**, a warden follows its folder as the last release did: if the layout is unsigned (`up`, or the last release's `deploy`), or a majority of the monitors
says that it keeps no cell layouts (they are the last release's, or the cell has not begun). `recover install` notes the folder's cell layout, and the recovered log has none.
A log that lacks the latest cell layout gets it back, since wardens offer what they run. A chain that began on an unsigned layout may follow any cell layout older than that layout.

**A mixed cell.** The last release ignores the new fields. The number of gateways or standbys changes only under rules 6, and once every warden that is heard is of this release.

**Clients.** Gateways get new addresses without a restart, and send the list again to clients that have said they can take it. They hang up on the others, as a restart did.
