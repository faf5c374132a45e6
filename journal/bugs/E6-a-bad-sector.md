# E6: a monitor never returned from one unreadable sector

**Found by** independent testing of the core on 5b613b91.

**How it showed.** It failed 62 starts in 130 s, each with `input/output error`.

**Cause.** A failed read was taken for a disk that fails as a whole, and may heal. Only an executor was ever given up for that.

**Fix.** After ten failures in a row of a monitor or a gateway, its warden reads the whole folder. It acts only if the disk still takes a new file.

| What is unreadable | What follows |
|---|---|
| A file of the log | The data is set aside in `damaged/`, and the monitor comes back as from a lost disk. |
| A folder, or the node's own | The node's folder is renamed, since it can be neither emptied nor moved. |
| `stints`, or it has no sound slot | The monitor keeps its log, and counts as refilling, so no operator's word admits it. |
| A node's key | It is replaced, as a lost one is. |
| The warden's record of an executor | It is written anew, and says that the executor must not run as root. |

We did not take an unreadable header for that of a spare file. It may be the newest segment's, and the log would then be short with no sign of it.

**Cost.** A disk that fails reads for 7 s while it takes writes costs its monitor a refill. What is set aside is kept.

**What is left.** A folder that is a mount point cannot be renamed. An executor's own folder that cannot be listed, and an unreadable file of the machine's orders, need an operator.

**Test.** `TestMonitorsAndGatewaysReturnFromUnreadableSectors` runs the programs on ext4, on a block device with bad sectors (`lab/badsector`). Also `monitor.TestAnOperatorDoesNotAdmitAMonitorWhoseStintsAreSpoilt`.

**Attacked.** Bad sectors in text logs, keys, `lives/`, the noted layout and `reckoning` kept no monitor or gateway down. After bad sectors on all three monitors, `recover` lost nothing.
An unreadable directory `keys/CELL` stopped the warden, and so the whole machine ([RT3](RT3-an-unreadable-folder-of-keys.md)).
