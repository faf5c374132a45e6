package main

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"ledgerline/internal/lab/lane"
)

// This file says how each test is run. The patterns match the whole of PACKAGE:TEST.
// A test that none of them names is run all the same, and as if it had deadlines.

// class is what a test needs of the machine.
type class string

const (
	// builds is the class of the tests that build the others' programs, before any cell starts.
	builds class = "builds"
	// A cell has a lane to itself.
	cell class = "cell"
	// A flood is a cell whose attacker takes all the processor time that it can get. It has two lanes.
	flood class = "flood"
	// A timed test may have deadlines in real time. It shares a lane with others of its class, one for each core.
	timed class = "timed"
	// A test that computes has no deadline, and gets the processor time that the lanes leave.
	computes class = "computes"
	// A clocked cell is held to the promised 5 s. These run after all others, so that nothing shares their lanes and little their disk.
	clocked class = "clocked"
	// A hostile test uses up something that processes share. These run after the lanes, one at a time.
	hostile class = "hostile"
)

var classes = []struct {
	class class
	tests *regexp.Regexp
}{
	{builds, anyOf(`.*:TestTheProgramsBuild`)},
	{hostile, anyOf(
		`internal/daemon/confine:Test(Hoarding|FillingTheDisk|.*Threads).*`,
		`test:TestAnExecutorCannot(HoardSharedMemory|TakeEveryEpollWatch|EvictItsNeighboursPages)`,
	)},
	{flood, anyOf(`test:Test(AFloodOfHandshakes|Strangers|EmptyConnections|OverloadIsRefused|.*HostileUser).*`)},
	{clocked, anyOf(
		`test:Test(ActiveIsReplaced|EachKindOfLieIsFound|EachVariantLiesFirst|PoolRefillsAfterEachFault|SecondFaultDuringARebuild)`,
		`test:Test(ALyingVariantIsOvertaken|ADistantChallengerOvertakesALiar|ALyingChallengerDoesNotDrawOutAnHonestSeatsFault)`,
		`test:Test(ALiarThatKeepsItsSeatCannotStopTheCell|ASilentLiarBesideADeadSeatCannotDelayARestart|ABackdoorInEveryCopyCostsOneSeatOnce)`,
		`test:Test(ARoundThatIsSlowInEveryVariantEjectsNobody|RepeatedPoisonLeavesThreeWayVoting)`,
	)},
	{cell, anyOf(`(test|cmd/.*|packaging|peers/etcd):.*`)},
	{computes, anyOf(
		`internal/lab/sim:.*`,
		`internal/variant:.*`,
		`internal/variant/.*:Test(Conformance|LanesChangeNoResult)`,
		`internal/core/(checkpoint|executor):.*`,
		`internal/core/monitor/(rejoin|control|clock):.*`,
		`internal/tools/backup:Test(StatesThatTheRulesMakeAreSound|AnImportAnchorsRandomTreesOfTwoCells)`,
	)},
}

var (
	// With -race, each test runs both with the detector and without it, but for these three lists.
	//
	// A cell's own processes never have the detector, so a second run would do the same to the same programs.
	onlyWithDetector = anyOf(`test:.*`)
	// These press a cell as hard as their client can, and the detector slows that.
	alsoWithoutDetector = anyOf(`test:Test(.*(Flood|Overload|Strangers|Rationed|Heaviest|CannotKeepUp|TakesAllSheCan|HostileUser).*|EmptyConnections.*)`)
	neverWithDetector   = anyOf(
		// A client that the detector has slowed cannot overload a cell.
		`test:TestOverloadIsRefusedAndEjectsNobody`,
		// These test scripts.
		`packaging:.*`,
		// The code under these long tests starts no goroutine, so the detector has nothing to find.
		`internal/core/monitor/(rejoin|control):TestModel`,
		`internal/core/monitor/clock:TestNo(LeaseEnds|FileSettles)Early.*`,
		`internal/variant/model:TestConformance`,
	)

	// sweeps would choose their number of seeds by the number of cores.
	sweeps = anyOf(`internal/lab/sim:.*`)
	// These keep little and discard much. Collecting less often saves a third of their time or more (journal/ci.md).
	smallHeaps = anyOf(`internal/(lab/sim|core/executor|core/monitor/clock):.*`)
	// seeded tests take the runner's seed. The others have their seeds in their source.
	seeded = anyOf(`test:.*`)

	// quickCells are the long tests that `make quick` runs all the same.
	quickCells = anyOf(`test:TestEachKindOfLieIsFound`, `cmd/ledgerline:TestUpResumesAfterBeingKilled`)
	// essential are the long tests that a plain `make test` runs all the same.
	essential = anyOf(`test:TestActiveIsReplaced`, `internal/variant/(lsm|btree|isam|pagelog):TestConformance`)

	// mayBeSkipped are the tests and subtests that can be skipped even for root on a machine with every tool.
	mayBeSkipped = anyOf(
		// These are very long. `make mutants`, `make model-check` and the flag -planted run them.
		`internal/lab/mutants:TestMutants`,
		`internal/core/monitor/(control|rejoin):TestTheModelCheckFindsEachWeakenedRule/.*`,
		`internal/variant/varianttest:TestCopyWithoutBugs`,
		// An archive or a shallow clone cannot build the last release. In a whole clone these are never skipped.
		`test:Test.*TheLastRelease.*`,
		`test:TestABackupOfRules[567]IsImported`,
		// Linux weighs sessions only in the root group of the first version of cgroups.
		`internal/daemon/confine:TestManyThreadsGetNoMoreThanANeighboursOne`,
		// Debian has no package of bagit.py. The rest of the test runs without it.
		`client/archive:TestOtherToolsAcceptTheManifests/bagit.py`,
		// The mount has no O_TMPFILE, and the other case demands what POSIX forbids.
		`internal/front/mount:TestPosixSuite/.*/(Tmpfile|FcntlFlockLocksFile)`,
	)
)

const (
	// sweepSeeds is how many seeds each sweep of the simulator runs, without the detector and with it.
	// The simulator runs one thing at a time, so the detector can find only what seeds share.
	sweepSeeds, raceSweepSeeds = 640, 4
	// quickLimit is the longest that a test of `make quick` is expected to take.
	quickLimit = 3 * time.Second
	// shortLimit is the same for a plain `make test`, which should end within 30 minutes on 4 cores.
	shortLimit = 10 * time.Second
)

func anyOf(patterns ...string) *regexp.Regexp {
	return regexp.MustCompile("^(?:" + strings.Join(patterns, "|") + ")$")
}

func classOf(id string) class {
	for _, c := range classes {
		if c.tests.MatchString(id) {
			return c.class
		}
	}
	return timed
}

func (c class) hasCell() bool { return c == cell || c == flood || c == clocked }

// limit is when a test is taken to hang. One that computes gets only what the cells leave, which on few cores is little.
func (c class) limit(cores int) time.Duration {
	switch c {
	case computes:
		return time.Duration(max(1, computingThreads/cores)) * time.Hour
	case builds:
		return time.Hour
	}
	return 10 * time.Minute
}

func (j job) isQuick() bool {
	return quickCells.MatchString(j.id()) || (j.class == timed || j.class == cell) && j.expected <= quickLimit
}

func (j job) isLong() bool {
	return j.class != builds && j.expected > shortLimit && !essential.MatchString(j.id())
}

// wants reports whether the options ask for a job whose name they match.
func (o options) wants(j job) bool {
	id := j.id()
	switch {
	case o.quick && !j.isQuick(), o.short && j.isLong():
		return false
	case neverWithDetector.MatchString(id):
		return !j.race
	case o.race && onlyWithDetector.MatchString(id):
		return j.race || alsoWithoutDetector.MatchString(id)
	}
	return true
}

// flags returns a job's flags, other than those of package testing.
func (o options) flags(j job, cores int) []string {
	switch {
	case seeded.MatchString(j.id()):
		return []string{fmt.Sprint("-seed=", o.seed), fmt.Sprint("-own-cores=", j.class == clocked && cores >= lane.Width)}
	case sweeps.MatchString(j.id()) && j.race:
		return []string{fmt.Sprint("-seeds=", raceSweepSeeds)}
	case sweeps.MatchString(j.id()):
		return []string{fmt.Sprint("-seeds=", sweepSeeds)}
	}
	return nil
}
