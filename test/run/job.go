package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"ledgerline/internal/lab/celltest"
	"ledgerline/internal/lab/lane"
)

// job is one test, with its subtests, in one build.
type job struct {
	// pkg is the package's folder, from the top of the repository.
	pkg, name string
	program   string
	race      bool
	class     class
	// expected decides the order, and what is quick or long. Nothing else may depend on it, since it can be stale.
	expected time.Duration
}

func newJob(pkg, name, program string, race bool) job {
	j := job{pkg: pkg, name: name, program: program, race: race}
	j.class = classOf(j.id())
	j.expected = recorded.expect(j)
	return j
}

func (j job) id() string { return j.pkg + ":" + j.name }

func (j job) String() string {
	if j.race {
		return j.id() + " (race)"
	}
	return j.id()
}

// runner is one run of the command.
type runner struct {
	options
	cores lane.Lane
	// dir holds the test programs, and the programs that those build.
	dir     string
	report  *report
	started atomic.Int64
}

func (r *runner) environment() []string {
	// The detector's default is to wait a second at the end of each process.
	return []string{celltest.ProgramsVariable + "=" + r.dir, "GORACE=atexit_sleep_ms=20 " + os.Getenv("GORACE")}
}

// execute runs a job on some cores, and reports it.
func (r *runner) execute(ctx context.Context, j job, cores lane.Lane) {
	pattern := "^" + j.name + "$"
	_, subtests, found := strings.Cut(r.tests, "/")
	if found {
		pattern += "/" + subtests
	}
	evidence := filepath.Join(celltest.Failures(), fmt.Sprintf("%s-%d-%d", j.name, os.Getpid(), r.started.Add(1)))
	limit := j.class.limit(len(cores))
	process := lane.Process{
		Words: append([]string{j.program, "-test.v", "-test.paniconexit0", "-test.run=" + pattern, "-test.timeout=" + limit.String()}, r.flags(j, len(cores))...),
		Dir:   j.pkg,
		Env:   append(r.environment(), celltest.Variable+"="+evidence),
		Idle:  j.class == computes,
		// The test's own limit comes first, since it prints where each goroutine waits.
		Limit: limit + time.Minute,
	}
	if j.class == computes {
		process.Env = append(process.Env, fmt.Sprint("GOMAXPROCS=", min(len(cores), computingThreads)))
	}
	if smallHeaps.MatchString(j.id()) {
		process.Env = append(process.Env, "GOGC=800")
	}
	exit := cores.Run(ctx, process)
	if ctx.Err() != nil {
		return
	}
	outcome := judge(j, exit, r.strict)
	if outcome.verdict == failed {
		outcome.complaint = append(outcome.complaint, r.howToRepeat(j, cores)...)
		outcome.complaint = append(outcome.complaint, keep(evidence, exit.Printed)...)
	}
	r.report.add(outcome)
}

func (r *runner) howToRepeat(j job, cores lane.Lane) []string {
	seed := "the test's own"
	command := fmt.Sprintf(`make hunt PACKAGES=./%s TESTS='^%s\b' CORES=%d`, j.pkg, j.name, len(cores))
	if seeded.MatchString(j.id()) {
		seed = fmt.Sprint(r.seed)
		command += " SEED=" + seed
	}
	if !j.race {
		command += " RACE="
	}
	return []string{"seed: " + seed, "repeat: " + command}
}

// keep adds all that a test printed to the logs that it kept. It returns where they are, and the last faults.
func keep(evidence, printed string) []string {
	err := errors.Join(os.MkdirAll(evidence, 0o777), os.WriteFile(filepath.Join(evidence, "output.txt"), []byte(printed), 0o666))
	lines := []string{fmt.Sprint("evidence: ", cmp.Or[any](err, evidence))}
	_ = filepath.WalkDir(evidence, func(path string, _ os.DirEntry, _ error) error {
		if filepath.Base(path) != "faults.log" {
			return nil
		}
		text, _ := os.ReadFile(path)
		faults := strings.FieldsFunc(string(text), func(c rune) bool { return c == '\n' })
		for _, line := range faults[max(0, len(faults)-lastFaults):] {
			lines = append(lines, "faults.log: "+line)
		}
		return nil
	})
	return lines
}
