# DSK5: a monitor with a hung disk grew without bound

**Found by** independent testing of the disks on 1270936f.

**How it showed.** A follower whose disk was frozen gained 12 MiB in every 40 s.

**Cause.** It queued every snapshot and append for the write that hung, and the leader sent new ones after each trim.

**Fix.** Once a write is 5 s old, a follower drops those as if they were lost. They still show that the leader lives.

**Cost.** After such a hang the leader sends them again.

**Test.** `monitor.TestAFollowerWhoseDiskHangsPilesUpNoEntries`.
