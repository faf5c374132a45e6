# OPS12: two `chmod`s locked an empty part

**Found by** independent testing of the operator's tools on 1270936f, from a suspicion in the journal.

**How it showed.** A killed writer left an empty part. After `chmod 0` and `chmod 644`, the vault locked it for ten years.

**Cause.** A mode finished any part whose mode, size and digest were zero, since that is how GNU tar's stand-in for a symlink looks.

**Fix.** Under rules 9 `Create` marks a stand-in, and a mode finishes only a file with that mark. The first mode or contents remove it, and so does any sign of failure: its writer's `Abandon`, or the end of its session with the file open.

To let no mode finish a part would have been simpler, but the manual promises that such a file settles once it has one.

**Cost.** A stand-in from before the switch has no mark, so it stays a part until it is deposited again.

**Test.** `spec/cases/11-stand-ins.txt`, and the random runs.
