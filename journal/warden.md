# The warden: what it decides, and what it only reports

**It never wipes on its own judgement.** A bug that stops one variant from starting looks, to a warden, like
three damaged disks. Only the monitor knows which copies the cell can spare, so the warden reports damage and
keeps retrying. A process that was killed has not failed: otherwise a script that kills one node three times
would have its data wiped.

**A node is handed everything.** Its key and configuration come on standard input, its listening sockets as
descriptors, and its log is its standard error. So it opens nothing outside its data folder, which is the shape
that confinement needs; a panic lands in the same bounded log as everything else; and a taken port is the
warden's error, not a crash that counts towards damage.

**There is no orderly stop.** Nodes must survive being killed, so the warden always kills them, and every stop
exercises recovery.

**A folder that changes under a running node.** A script that kills a node and then deletes its folder races
the restart, and the new process may go on syncing unlinked files. The warden writes each life's number into
the folder, and restarts a node that answers while that file is gone or older. It leaves a frozen node alone,
since that is how a careful script changes a disk. A deletion that takes other files but misses the new number
still goes unseen.

**A mistake.** The first version wiped by removing the folder, and set a monitor's damaged data aside by
renaming it. Both fail on a mount point, which is what a node with its own disk has, and what the lab's power
cuts use. The warden then touched only the folder's contents. It now renames an executor's folder where it can, and
waits where it cannot ([custody](custody.md)).
