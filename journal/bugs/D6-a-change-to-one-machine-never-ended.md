# D6: a change to one machine never ended

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** With all machines but one drained, `--apply` moved all but the monitors, and failed with a false reason.

**Cause.** The planner lets monitors share a cell's only machine. The mover held a monitor back from any machine that had one.

**Fix.** Only the planner decides who may share. The mover holds a monitor back only while the one in its way has yet to leave.

**Cost.** None. `deploy` warns of the one machine, as for a new cluster.

**Test.** `deploy.TestEveryMoveOfAChangeToOneMachineCanBeMade`.

**Attacked.** A cell went from three machines to one and back, and was whole.
