// Command run runs the tests, each as a process with a time limit, and each cell on cores of its own.
// `make test`, `make quick` and `make hunt` call it from the top of the repository. docs/developing/TESTS.md describes it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"ledgerline/internal/lab/lane"
)

// options are the command line.
type options struct {
	packages                           []string
	tests                              string
	race, quick, short, strict, record bool
	seed                               int64
	// width is how many cores a lane has. If it is 0 the runner chooses.
	width int
	hunt  span
	// since, unless empty, is a commit. Only the tests that have changed since then are run.
	since string
	// crowd is how many times the usual number of timed tests share a lane in a hunt.
	crowd int
}

func main() {
	var o options
	flag.StringVar(&o.tests, "tests", ".", "a `pattern` of the tests to run, as for go test -run")
	flag.BoolVar(&o.race, "race", false, "use the race detector too")
	flag.BoolVar(&o.quick, "quick", false, "run only the shortest tests, and a few cells")
	flag.BoolVar(&o.short, "short", false, "leave out the long tests")
	flag.BoolVar(&o.strict, "strict", false, "fail a test that is skipped, unless plan.go lists it")
	flag.BoolVar(&o.record, "record", false, "write the tests' durations to "+durationsPath)
	flag.Int64Var(&o.seed, "seed", 1, "the seed of the loads and faults of ./test")
	flag.IntVar(&o.width, "cores", 0, "how many cores a cell gets (default 4, and in a hunt also 2 and all)")
	flag.Var(&o.hunt, "hunt", "repeat the tests for a `span` such as 10m or 30x, and give the rates of those that fail")
	flag.StringVar(&o.since, "since", "", "run only the tests that are new or changed since a `commit`")
	flag.IntVar(&o.crowd, "crowd", 1, "in a hunt, put so many `times` the usual number of timed tests in a lane")
	flag.Parse()
	o.packages = flag.Args()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	passed, err := run(ctx, o, os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "run:", err)
	}
	if err != nil || !passed {
		os.Exit(1)
	}
}

func run(ctx context.Context, o options, out io.Writer) (passed bool, err error) {
	cores, err := lane.Usable()
	if err != nil {
		return false, err
	}
	if o.width < 0 || o.crowd < 0 {
		return false, errors.New("-cores and -crowd must be positive")
	}
	dir, err := lane.TempDir()
	if err != nil {
		return false, err
	}
	defer lane.Remove(dir)
	r := &runner{options: o, cores: cores, dir: dir, report: newReport(out)}
	jobs, err := r.discover(ctx)
	if err != nil {
		return false, err
	}
	if len(jobs) == 0 && !r.report.failed() {
		return false, fmt.Errorf("no test matches %q", o.tests)
	}
	r.report.say("%d tests to run on %d cores", len(jobs), len(cores))
	r.prepare(ctx, jobs)
	jobs = slices.DeleteFunc(jobs, func(j job) bool { return j.class == builds })
	r.report.say("building took %v", time.Since(r.report.began).Round(time.Second))
	if o.hunt == (span{}) {
		r.runOnce(ctx, jobs)
	} else {
		r.runHunt(ctx, jobs)
	}
	r.report.conclude()
	if o.record {
		err = record(r.report.results)
	}
	return !r.report.failed(), errors.Join(err, context.Cause(ctx))
}
