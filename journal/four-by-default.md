# Four variants and rotation by default

With three variants, an attacker who owns one burns its copies one after another, and the cell votes two ways until a
rebuild ends. Badger was written for that case, but only a cell that asked for it had it. Rotation was off too. Both
are now the default: nine executors as before, three of Pebble and two of each other, and a rotation a day on average.
Nothing here was timed.

## What the change uncovered

| | How it was seen | What was done |
|---|---|---|
| Three variants with two copies each can all lie on the same two machines. A relief moves a seat only within its variant, so two seats would share for good. | A new check of every three variants failed for 2 of 96 plans, both after a drain. | Placement counts that as a risk. With fewer than three standbys it cannot be avoided. |
| Seats that never share a machine now take eight machines, not six. | `TestNoMachineOrSiteIsNeeded` | Documented. Putting all of a variant on one machine would do it with four, but a lost machine would then cost the reserve. Not tried. |
| A rotation that is due, but has no spare standby, stopped all reliefs: no seats moved apart, and upgrades waited for the warden's patience. | Reading, and then a test. A small pool or a quarantine would have met it within two days. | A waiting rotation gives way. |
| With three standbys, two variants have one copy, which no copy of its own can relieve for an upgrade. | Reading | The variant in reserve relieves it. It is not used to move seats apart, since it may be in reserve because a request crashes it. |
| A random fault meant for the lying variant's active found none, and held up the schedule for 5 s. | Reading | It befalls a standby of that variant. |

Under a quarantine a rotation can still wait until the pardon, and each new leader draws the wait afresh.

## Tests that could fail by chance

The last was seen to fail. The others were found by reading.

- **Ports.** A node's port is free before it starts and while it is down, so two cells could choose the same. Each choice
  is now claimed with an abstract socket. Without that, ten layouts made side by side shared several ports.
- **SIGSTOP** stops a process only when one of its threads gets a turn. The lab now waits for that before it probes, and for
  every thread before it wipes or copies a folder.
- **A small resync** can pass between two statuses. The tests then wipe again, at most twice, and still demand to see one.
- **A link's turn** ends after 32 messages or 500 µs, and its test demanded exactly 32.
- **The mount's test of a broken store** unmounted while a release was outstanding, and the mount rightly reported the
  lost draft. It failed 16 runs of 300 on a crowded machine, and none of 300 once it waited for the release.

**One test failed.** Under the race detector, at a load average near 300 on 32 cores,
`TestActiveIsReplaced/withhold_replies` had one refusal among 8,631 answers, where it allows none. The ejection was the right
one, and the checker's longest gap was 136 ms. The logs do not name the request or its code. The test is unchanged;
[the likely cause](independent-checks.md#one-refusal-beside-a-withholder) has been mended.
