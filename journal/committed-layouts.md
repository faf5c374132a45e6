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

**A mixed cell.** The last release ignores the new fields, so a leader repeats the committed layout in each term, and whenever a monitor links. The number of gateways or standbys changes only under rules 6, and once every warden that is heard is of this release.

**Clients.** Gateways get new addresses without a restart, and send the list again to clients that have said they can take it. They hang up on the others, as a restart did.

## What was not built

None of these was measured.

| Option | Why not |
|---|---|
| One chain for the whole cluster | Two copies of the folder could win in different cells, and then neither could go on. A cell that is down would block the rest. |
| `deploy` orders the commit through a gateway | It is needed most when there is none, and folders that are copied by hand would pass it by. |
| New fields in `layout.toml` | The last release's wardens refuse them. A second file could be torn from the first. |
| Restart nodes in turn when the set changes | A new gateway would take clients before any executor answered it. A turn also waits for a whole cell, which a lost machine prevents. |
| Plan afresh at each step | That is how one store was copied three times. The plan is kept in `change.json`, which only saves copies: a run without it is as safe. |
| Clients ask for the gateways when they dial | A client with two live links does not dial. By the time that it does, all its addresses may be dead. |

## Checks

The model (`core/layout/model_test.go`) tries every order of commits, late reports, changed folders and lost disks for two machines and two rival chains: 18,865 states in 0.2 s.
It finds twins if any higher serial is committed, if a warden runs its folder, or if a new machine waits for nobody. At first it missed the first of these, because rival layouts
always had equal serials. It assumes that the log keeps what it commits, which the model of package `rejoin` checks.
The simulator runs the real monitors with two rival folders and a dying leader. Without the parent's hash, or without the warden's wait, each of three seeds starts twins.
Another plot removes a gateway and a seated executor, and adds them again. One seed in 150 found a bug: a warden heard that the executor's key was barred before it heard of the layout,
so it rebuilt the executor and deleted its store. Wardens now ignore a directive that reaches past a node's generation, and the plot always forces that order.
The plot itself was wrong once. It wanted a write within 3 s of the offer, which one from before the removal could satisfy, and which is just what simulated clients wait for a dead gateway.
It now wants one in the second after that.

Reading the design for faults found five. A monitor that ran the last release lacked the layout, a drain could take away a store that a dissent had frozen, a long-absent warden could be the first
to offer a layout to a recovered log, and stale reports could count towards "keeps no layouts". Those four are mended. The fifth is the first limit below.

One run of the test of `--watch` in about eight, with the race detector, refused three reads after 2 s. They began just as a new gateway's links to the seats came up, and clients now reach it that early.
A gateway stopped asking for relays once two links were up at its own end, while a holder could still drop a reply at the other. It now goes on for half a second.
That cause is inferred from the logs' times and the code, and was not reproduced on real processes. Fifteen runs have passed since.

**A kept plan went stale.** `test/blackbox/machines --change rivals` met this in its third change. `--apply` planned to move a monitor to the one machine that had none, and `--watch` moved another there first.
The plan was kept, since its own moves were all still due. It waited for that machine to be free, and so would every later run with the same `change.json`. A rival could likewise put a node
on the machine that was being drained, and the run would end without moving it. A change now notes where *every* node will be, and is planned again once its remaining moves no longer lead there.
A test for crowding alone would have mended only the first case. The same seed then passed all twelve changes.

## Figures

Each is one run, on nine machines that are network namespaces on four cores, at 300 calls a second. No call failed in any.

| Change | Result | Longest time without a confirmed write |
|---|---|---|
| The three gateways' machines are destroyed, 20 s apart, with `--replace-after 5s` | Whole each time. Before, nobody was served after the third. | 0.05 s |
| The leader's machine is unplugged three times, under two `--watch` from two copies of the folder | Whole after 10.5 to 11.6 s. Plugged in again, all three stopped their nodes. | 0.44 s |
| A lost site is replaced by a new one | One run of 8.6 s, and three copies for three stores. Before, seven runs and seven copies. | 0.07 s |
| A running site is replaced, a gateway added and a standby removed, while `--apply` is killed 31 times | 10.6 s, and no node moved twice. | 0.13 s |

A machine that drops packets adds 1.5 s to each survey, which is probably most of the time beyond `--replace-after`.

## Limits

- If a lost machine had a variant's only executor and just two variants stay, it is moved all the same. Should one of the two then refuse to serve, the old copy is on its disk but counts no more ([R19a](bugs/R19a-a-variants-last-stores.md)).
- With three monitors, a reboot within the commit of a succession needs `admit` ([J62](bugs/J62-a-reboot-during-a-move.md)).
- A client that starts with a `client.toml` in which every gateway has since moved finds none.

Three rules came later. The leader refuses a layout that the cell would not survive ([D1](bugs/D1-an-uncopied-step-was-made-unchecked.md)), the first cell commits an added cell's first layout ([R19b](bugs/R19b-one-cell-added-twice.md)),
and serials count only within one log ([R19c](bugs/R19c-a-layout-from-before-a-recovery.md)).
