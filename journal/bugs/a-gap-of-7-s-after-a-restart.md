# No write was answered for 7.5 s after a monitor restarted

Not reproduced. **Seen once** by [the check of the promises](../promise-checks.md), in `long-machine-then-leader`, at a load average of 70 to 250.

**What is known.** The monitor took 4.1 s from its start to its admission. Its warden had stayed up, so that admission waited for no peer and no timer. It follows directly on opening the log, which reads it,
writes its last segment again and syncs. So those seconds went to the processor or the disk. The other 3.4 s would fit one election with syncs of about half a second, but no log shows that.

**What was tried.** The same scenario once, on four cores beside the simulator, at a load average of 150. The admission took 0.11 s, and the longest gap was 0.21 s.
