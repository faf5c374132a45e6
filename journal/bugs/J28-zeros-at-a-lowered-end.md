# J28: zeros at an end that has just been lowered

Reading Linux's code suggested that a reader with no lock can see zeros while the mount gives the kernel a smaller size.

Two processes read a file with `pread` for 15 s, while it was cut to 100 bytes and filled again, and a lock moved them on. On this machine's local disk they saw zeros 9 times, in 73,003 truncations.
With the truncations on another mount they saw none, but the busy machine made only 17, which proves little.

So Linux does this on a local disk too, within the one step in which it takes a size. A reader of the mount meets it only when it is moved on, since it otherwise keeps its version. Nothing was changed.
