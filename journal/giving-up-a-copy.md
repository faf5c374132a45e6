# When an order may give up a copy

**The problem.** `ledgerline rebuild` asked only that two variants be left to rebuild from. One of those may be the liar. A check from
outside saw 14.7 s without three votes. On three machines, with rebuilds that did not end, seven of nine orders were accepted. One silent variant and
one lost machine then left no copy at all, and the cell answered nothing in the 90 s that the test waited. The old stores were still set aside, so nothing was lost.

| Option | What it allows |
|---|---|
| One rebuild at a time | A liar that never ends one rebuild vetoes all others, its own too. |
| Two variants at a time, and one copy of each a minute | A large store takes longer than a minute, so patient orders still take every copy of two variants. |
| Ask whether the cell would survive | Four of the nine orders, and the same faults then stopped replies for only as long as it took to fill two seats. |

**The choice** is the last (`core/custody/spare.go`). For each variant that may lie and each machine that may be lost, two other variants
must keep a durable copy, unless this copy would have made no difference. A rotation obeys the same rule, and only restarts its executor when refused.
A test tries every state of both standard pools, and finds an order accepted exactly when the cell survives it.

- **A copy that is down counts as worth keeping.** Before, a power cut or a partition made every copy behind it free to condemn. Only a store
  that is known to be useless is exempt: damaged, stranded, half rebuilt or off the chain.
- **With four variants a liar has no veto**, since the other three survive any fault without it.
- **With three, no rule can have both.** A liar that stalls its standbys' rebuilds looks exactly like an honest variant with a large store,
  and its last copy must go in one case and stay in the other. So the operator says which it is, with `--distrust`. That is refused while another variant has no copy.
- **A pool of two copies a variant on three variants** cannot survive with any copy missing. It may rebuild one at a time, which beats never.

**A lost machine does not stand for a lost store.** The rule first tried only whole machines, unless the pool had just one. At commit 0731cc1b, `simulate --more-monitors --seed 444` showed the gap.
Each of three variants had a machine to itself. The liar had no whole store, and an order took one of variant C's last two, since the loss of their machine would have taken both anyway.
The other was then corrupted, and the cell stopped with one variant. No write was lost, and the store that the order took was still set aside.
The rule now tries each single store too. `sim.TestOrdersLeaveEnoughForALiarAndOneLostStore` fails without that, at 6a87a264 as well.
Such a layout still cannot outlast a liar and the loss of a whole machine, whatever is refused.
