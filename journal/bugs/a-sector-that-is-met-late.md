# An executor that first met a bad sector after 5 s was never rebuilt

`lsm` opened its store, ran for about 12 s, met the sector and exited, without end. `status` counted it as a standby. The warden forgot its failures once an instance had lasted 5 s.

It now also counts the instances that lasted and then exited for a disk that had room. The fifth reports damage, unless one ran for an hour in between. On real processes, with one spoiled sector, the executor was given up 50 s after its first exit.

| Not chosen | Why |
|---|---|
| A longer time before failures are forgotten | 37 exits at that pace take seven minutes, and every restart would wait meanwhile. |
| Count every late exit | `kill -QUIT` looks like a panic, so asking for five stack dumps would cost a store. |
| Read the folder, as for a monitor | A store has hundreds of gigabytes, and an executor's folder is hostile. |
| A new exit status for `EIO` | A warden of 0.6.0 would take it for a crash during an upgrade. |

**What remains.** An engine that hides the system's error or panics on it, and only after 5 s, is still restarted for ever. So is one that meets its sector less than once an hour.
