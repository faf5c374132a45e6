# J63: with one of three monitors away, another's reboot needs an operator

Open. **Found by** a reading of the journal.

**Cause.** A monitor that has lost its warden's note cannot show that its disk was not rolled back, and the absent one may hold the only other copy of a write.

**A reboot** cannot be mended with three monitors. It looks the same as [O2b](../no-demotion.md#what-no-cell-can-do), in which to go on loses confirmed writes after one rollback. Four monitors go on.

**A restart of the warden alone** could be, by a note that outlasts it. The [high-water mark](../high-water-marks.md) is nearly that, and already spares the operator `--accept-loss`.
But a monitor that is not known to be intact acknowledges without writing it, and so does any of an earlier release. To admit anybody it would have to be written before every acknowledgement, or made void. That was not built.

**Test.** `sim.TestAWardensRestartBesideAnAbsentMachineNeedsNoOperator`, with the tag `known`.
