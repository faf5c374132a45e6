# P18: two seats on one slow disk stopped the cell

**How it showed.** Two seats' syncs took 1.5 s. The cell answered some 40 requests in 20 s, beside six idle standbys.

**Cause.** A debt began only once both peers had delivered, so two slow seats excused each other.

**Fix.** A seat that lacks a round while none has settled for 0.5 s gets a challenger, which [overtakes](../overtaking.md) it.

**Cost.** Standbys execute beside the seats for a while. In the first reproduction, replies stopped for 1.5 s.

**Test.** `sim.TestThreeVoteSoonAfterTwoSeatsDisksSlowDownTogether`.

**Attacked.** In the simulator, with two seeds each, both seats were replaced for syncs of 0.4, 0.7 and 3 s, and for messages that were 0.7 and 3 s late.
With syncs of 0.2 s, or messages 0.2 or 0.4 s late, both stayed, and the cell served at under half its pace. With those syncs the view, read once in each run, had only 2 and 0 seats voting.
