# Versions of rules, links and stores

**The problem.** A review changed one constant and rolled it out. We repeated that on commit 1d15d76, on three
loopback machines under 500 operations a second:

| The new programs | What the cell did |
|---|---|
| `GraceMillis` 60 in place of 50 | In a minute it wiped honest executors 73 times as wrong, quarantined Badger, and was left with two seats. |
| Each variant's format number raised | It wiped all nine executors in turn as damaged. |
| The same, installed while the cell was stopped | It wiped the four copies of bbolt and SQLite. The cell was young, and the other two variants had not yet written a format number. |

The older upgrade test had passed because it installed the same programs again.

**Each round names its rules.** A switch could have been a control entry that executors remember. Then a standby,
a successor and a recovery would each need a way to learn of it. A number in every round and certificate costs
three bytes and needs no memory. The leader stamps from what it last proposed, since up to eight rounds are in
flight. The state before round 1 has no version: each monitor makes that state for itself, so one with a new
program and an empty disk would have switched a young cell alone.

**An operator switches.** etcd moves on as soon as every member is new. That would end the chance to go back at
the moment when the new programs first all run, which is when their faults begin to show.

**The warden reads a stamp from the file.** An executor that was asked could refuse. Running the program with
`--version` would run untrusted code once more, and Go's build information cannot hold a constant of the source.
So the compiler joins the constants into one string, and the warden searches for it once for each new file. It
attests the lesser of the running and the installed program, so a switch is also refused while a rollback is
under way.

**The host refuses new requests, not the variants or the gateway.** An old program cannot decode such a request,
and answers `INVALID` with no retry record. A variant that said `INVALID` would keep one, and be outvoted. A
gateway could give a clearer error, but one that had not yet heard of the switch would refuse the retry of a write
that had taken effect. So the client library adds the explanation.

**Formats wait for the same switch.** A second number for formats would need a second attestation and a second
command. Raising the rules' version with no change of rule costs one line.

**What the tests show.** The upgrade test takes about 90 s, and restarts every node three times. Its one changed
store format is bbolt's manifest. It fails if the host lets a lock through under rules 1, and if a store is told
of the switch too early. The fingerprint reaches 90% of the model's statements, changes when
`GraceMillis` does, and for rules 1 is the same with the model of 1d15d76. A cell made by that commit's programs
was stopped, started with these, found whole on rules 1, and switched; that was done by hand.

The stopped cell's test failed once it met the check of the log against the executors: while that waited, its
alarm replaced all others, and so hid why no executor answered. The alarms about programs now come after it.
It then failed because the lab, which knew only of the power cut, called the ejection of three dead seats nine
seconds later false. The lab is now told of the wrong programs too.

The upgrade test failed once in four runs because the load found a file with parent 0. The cell had followed the
specification: removing one of two links that rules 1 made in one directory empties the file's list of parents. The
load now allows that answer only for a file that it linked before the switch and has unlinked since.

That test has changed since rules 1 to 3 were dropped ([moving-to-specification-2](moving-to-specification-2.md)).

**What is left.**

- Such a file works by name, but not by number, and a write through a handle reaches no feed, until it is renamed.
  Never emptying the list would mend that, but would leave a way past a closed directory ([rules-2](rules-2.md)).
- An upgrade goes on only while the cell is whole, which is how it stops at a bad program. So an executor that
  stays down on purpose holds it up, until an operator ends the outdated processes by hand.
- A stamp is as honest as its file. A variant's author could forge one, and the cell would then refuse the
  switch, or lose that variant at it.
- Only stores have a way to be told of a switch. The logs have had one format so far, and get theirs with the second.
- Restarting a warden still ends its nodes, and so costs an ejection.
