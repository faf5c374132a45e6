# Planted bugs

## The problem

A reviewer planted nine bugs in trusted code, and five passed every test. One was that signatures are not
verified. The 14 mutants that we had were all caught, but the simulator's author had chosen them, and only the
simulator was asked.

## The choice

The mutants now have their own package, `internal/lab/mutants`, whose comment gives the format. The new ones were
chosen from the code and the design's promises, by someone who had not read the tests.

    make mutants                     all of them
    make mutants MUTANTS=^wal-       those whose names match

- **Chosen by hand.** A tool that flips every operator makes many mutants that change nothing, and each must be
  read. Here each file says which promise breaks, and how that shows.
- **The cheapest tests first:** the package's own, then those that the file names, then the simulator. A seed costs
  most of a second of one processor, so a survivor is far dearer than a catch.
- **Only an assertion or a panic counts.** A mutant that does not compile is an error, and a run that times out
  catches nothing. Each set of tests must first pass unmutated. A test that fails by chance can still seem to
  catch a mutant, so the table names the test, for a reader to judge.
- **The first 14 keep their stricter rule:** the simulator must catch each, by a rule that the file names.

Three ideas were replaced before the first run, because other code makes them harmless. A Raft log that forgets
its vote does no harm, since a monitor starts with no vote left to give. An executor need not compare reads with
their digests, or bound their replies, while the monitors and gateways keep to their own rules.

## The first run

Of 105 mutants, 61 were caught and 44 survived. That was with 200 seeds, and only two mutants were given a test on
real processes. Most survivors were in the checkpoints (10), the monitor (10) and the warden (7). Four of the
reviewer's five survived again. The fifth, unverified signatures, is caught by a test of the links.

## Tests for the survivors

The simulator seldom meets the moment that these bugs need, such as a power cut between a statement and the next
sync. The packages' own tests set an actor's fields by hand, and so could not restart one. `internal/lab/nodetest`
now gives a real actor a world in which the test decides when each message, tick and job happens, and can ask at any
moment what a power cut would leave. The monitor, the host and the keeper each have one harness on it, and each test
tries its promise in general: a resync, for one, has its power cut after every job, with four habits of the store.

That caught the 31 survivors outside the judge and the warden. None was harmless, and the new tests found no bug
in the code as it stood. Four are caught first by a test that pins a digest to that of the last release. Such a
digest is rewritten with each new version, so they have tests of behaviour as well.

## The second batch

The first mutants avoided the code that was being rewritten. So 34 more were chosen there, again without reading
the tests, and with 20 seeds 11 of them survived. So did an older one that had to be rewritten. Every slip in a pure
rule (`custody`, `logcheck`, `clock`, the judge) was caught by that package's own tests. The survivors were in the
monitor (7), the host (2) and the warden (3), mostly where a rule is given the wrong input or its answer is not obeyed.

`make test` now checks that every mutant still applies, so whoever rewrites a line also rewrites its mutant.

## Tests for the rest

The 13 survivors of the first run in the judge and the warden, and the 11 of the second batch, are now each caught by
a test in their own package. None was harmless, and these tests found no bug either.

- **The judge.** A transcript plays one order of the seats, and some bugs need another. The new tests try every order.
- **The warden.** Its puppets were too obedient: they died of any signal. Now one ignores signals, one is stopped, and
  a warden in a process of its own is killed with all its nodes stopped. A real share of memory is over a GiB, so that
  test gives the supervisor a share of one byte. No test here has it police the share of the disk.
- **The monitor.** Three real monitors seldom give one of them the past that a rule is for. So a second harness has one
  real monitor, and plays its peers down to Raft's messages.
- **The host.** Jobs ran in the order in which they were queued, so the store always opened before the journal. The
  test now holds back each of those workers in turn.

Two mutants of the second batch that were caught only indirectly have direct tests as well: a leader ends its term when a
follower has lost what it acknowledged, and a call of later rules than its round's never reaches the variant.

## The whole set

Once the rewrites had landed, `make mutants` caught all 141, in eleven minutes on a busy machine. The run before it had stopped at its
baseline: one of the simulator's 3,000 seeds failed with no mutant planted, which was [a real bug](simulator.md#a-false-ejection-that-outlived-its-seed).
