# Contents leave the reserve

**The problem.** Under `up` the contents share a disk with the cell, and only the cell can remove them ([PUB2](bugs/PUB2-a-deposit-filled-the-disk.md)). A blob is written before the cell hears of it, so no refusal by a gateway comes in time.

| Option | Why it lost, or won |
|---|---|
| A ballast file that the warden frees | The deposit that is still running takes what is freed. |
| Refuse in each command and front end | There are many, and programs that use the library would be left out. |
| A folder leaves a fixed share of its disk | A share that covers a store of 200 GB refuses saves on a laptop with gigabytes free. |
| **A folder leaves the least reserve, and a tenth of the largest store that a warden has noted beside it** | Every way in passes through the folder. A disk with no cell loses 512 MiB, unless the folder is its top. |

None of the losers was built.

The notes of backups and collections may use the reserve, since they are the way out. A folder on a network share keeps none: no cell runs there, and each question would cost a round trip.

**What remains.** A folder elsewhere on a cell's disk leaves only the least reserve. That keeps executors running whose stores are under 10 GiB. A mount's scratch files on that disk are like any other program's.
