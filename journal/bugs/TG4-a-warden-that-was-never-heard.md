# TG4: a warden that the leader had never heard

**Found by** independent testing of the core on a8b21141.

**How it showed.** Two machines were away, and the leader restarted. `status` called a machine with no name slow. The fix of [Q8](Q8-a-rebooted-machine-was-called-slow.md) hid that, unless their seats had been late before they went.
In a test, such a leader also panicked when a layout removed a holder of an absent machine.

**Cause.** Both read the warden's last report, which a restarted monitor lacks.

**Fix.** A node's machine is the layout's until its warden is heard. `FindDead` does without the report.

**Test.** `control.TestMachinesThatAMonitorHasNeverHeardAreNotTakenForOne` and `TestARemovedHolderLeavesThoughItsWardenWasNeverHeard`.
