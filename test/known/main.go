// Command known runs the tests of the open bugs and the proven limits, which issues.txt lists and which are expected to fail.
//
// Run it from the top of the repository after `make build`. It fails if a test passes, fails for
// another reason than the listed one, is missing, or cannot be built.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"ledgerline/internal/lab/celltest"
	"ledgerline/internal/lab/lane"
)

const (
	// limit and longLimit end a test that hangs.
	limit     = 6 * time.Minute
	longLimit = time.Hour
	// lastLines is how much is shown of a test that failed for another reason.
	lastLines = 8
)

func main() {
	long := flag.Bool("long", false, "run the long tests, and not the others")
	only := flag.String("only", ".*", "a `pattern` of the bugs whose tests to run")
	exist := flag.Bool("exist", false, "run nothing, but see that every test builds and is there")
	flag.Parse()
	err := runAll(*only, *long, *exist)
	if err != nil {
		fmt.Fprintln(os.Stderr, "known:", err)
		os.Exit(1)
	}
}

func runAll(only string, long, exist bool) error {
	wanted, err := regexp.Compile("^(" + only + ")$")
	if err != nil {
		return err
	}
	issues, err := parse(list)
	if err != nil {
		return err
	}
	issues = slices.DeleteFunc(issues, func(i issue) bool { return !wanted.MatchString(i.bug) || !exist && (i.manner == "long") != long })
	dir, err := lane.TempDir()
	if err != nil {
		return err
	}
	defer lane.Remove(dir)
	r := &runner{dir: dir, counts: map[verdict]int{}}
	err = r.build(issues)
	if err != nil || exist {
		return err
	}
	cores, err := lane.Usable()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	r.runSideBySide(ctx, slices.DeleteFunc(slices.Clone(issues), func(i issue) bool { return !i.sharesMachine() }), cores)
	for _, i := range issues {
		if !i.sharesMachine() {
			r.run(ctx, i, cores)
		}
	}
	for _, v := range []verdict{shown, limited, missed, passed, skipped, unexplained} {
		fmt.Printf("known issues: %d %s\n", r.counts[v], v)
	}
	if r.counts[passed]+r.counts[unexplained] > 0 {
		return errors.New("not every test did what issues.txt expects")
	}
	return context.Cause(ctx)
}

type runner struct {
	dir string

	mu     sync.Mutex
	counts map[verdict]int
}

func (r *runner) program(i issue) string {
	return filepath.Join(r.dir, strings.ReplaceAll(filepath.Clean(i.pkg), "/", "-")+".test")
}

// build compiles each package's tests once, and sees that every test is there.
func (r *runner) build(issues []issue) error {
	names := map[string][]string{}
	for _, i := range issues {
		if i.pkg == "" {
			_, err := exec.LookPath(i.script())
			if err != nil {
				return err
			}
			continue
		}
		if names[i.pkg] == nil {
			printed, err := exec.Command("go", "test", "-c", "-tags", "faults,known", "-o", r.program(i), i.pkg).CombinedOutput()
			if err != nil {
				return fmt.Errorf("%w: %s", err, printed)
			}
			lister := exec.Command(r.program(i), "-test.list", ".")
			lister.Dir = i.pkg
			printed, err = lister.Output()
			if err != nil {
				return err
			}
			names[i.pkg] = strings.Fields(string(printed))
		}
		if !slices.Contains(names[i.pkg], i.name) {
			return fmt.Errorf("%s has no %s", i.pkg, i.name)
		}
	}
	return nil
}

// runSideBySide gives each test cores of its own, so that a hostile one starves no other.
func (r *runner) runSideBySide(ctx context.Context, issues []issue, cores lane.Lane) {
	waiting := make(chan issue, len(issues))
	for _, i := range issues {
		waiting <- i
	}
	close(waiting)
	var running sync.WaitGroup
	for _, own := range cores.Split(lane.Width) {
		running.Go(func() {
			for i := range waiting {
				r.run(ctx, i, own)
			}
		})
	}
	running.Wait()
}

func (r *runner) run(ctx context.Context, i issue, cores lane.Lane) {
	exit := cores.Run(ctx, r.process(i))
	if ctx.Err() != nil {
		return
	}
	v := i.judge(exit.Printed, exit.Err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[v]++
	fmt.Printf("%-4s %4.0f s  %s: %s\n", i.bug, exit.Took.Seconds(), i.name, v)
	if v == unexplained {
		lines := strings.Split(strings.TrimSpace(exit.Printed), "\n")
		for _, line := range append(lines[max(0, len(lines)-lastLines):], exit.Err.Error()) {
			fmt.Printf("           | %.300s\n", line)
		}
	}
}

// process gives a script every signal, since some send one that a run in the background would ignore.
func (r *runner) process(i issue) lane.Process {
	p := lane.Process{Words: []string{"env", "--default-signal", i.script()}, Dir: i.pkg, Env: []string{celltest.ProgramsVariable + "=" + r.dir}, Limit: limit}
	if i.pkg != "" {
		p.Words = []string{r.program(i), "-test.v", "-test.run", "^" + i.name + "$"}
	}
	if i.manner == "long" {
		p.Limit = longLimit
	}
	return p
}
