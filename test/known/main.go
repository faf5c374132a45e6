// Command known runs the tests of the open bugs, which issues.txt lists and which are expected to fail.
//
// Run it from the top of the repository after `make build`. It reports a test that passes, or that fails for
// another reason than its bug's. It fails itself only if a test is missing or cannot be built.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	coresPerTest = 4
	// limit and longLimit end a test that hangs.
	limit     = 6 * time.Minute
	longLimit = time.Hour
	// lastLines is how much is shown of a test that failed for another reason.
	lastLines = 8
)

func main() {
	long := flag.Bool("long", false, "run the long tests, and not the others")
	only := flag.String("only", ".*", "a `pattern` of the bugs whose tests to run")
	flag.Parse()
	err := runAll(*only, *long)
	if err != nil {
		fmt.Fprintln(os.Stderr, "known:", err)
		os.Exit(1)
	}
}

func runAll(only string, long bool) error {
	wanted, err := regexp.Compile("^(" + only + ")$")
	if err != nil {
		return err
	}
	issues, err := parse(list)
	if err != nil {
		return err
	}
	issues = slices.DeleteFunc(issues, func(i issue) bool { return !wanted.MatchString(i.bug) || (i.manner == "long") != long })
	dir, err := os.MkdirTemp("", "known-")
	if err != nil {
		return err
	}
	defer remove(dir)
	r := &runner{dir: dir, counts: map[verdict]int{}}
	// Executors run as other users.
	err = errors.Join(os.Chmod(dir, 0o755), r.build(issues))
	if err != nil {
		return err
	}
	cores, err := usableCores()
	if err != nil {
		return err
	}
	r.runSideBySide(slices.DeleteFunc(slices.Clone(issues), func(i issue) bool { return i.manner != "beside" }), cores)
	for _, i := range issues {
		if i.manner != "beside" {
			r.run(i, cores)
		}
	}
	for _, v := range []verdict{shown, passed, skipped, unexplained} {
		fmt.Printf("known issues: %d %s\n", r.counts[v], v)
	}
	return nil
}

func usableCores() (cores []string, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores, err
}

// remove stays out of any mount that a test has left behind, which might not answer.
func remove(dir string) { _ = exec.Command("rm", "-rf", "--one-file-system", dir).Run() }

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
func (r *runner) runSideBySide(issues []issue, cores []string) {
	waiting := make(chan issue, len(issues))
	for _, i := range issues {
		waiting <- i
	}
	close(waiting)
	var running sync.WaitGroup
	lanes := max(1, len(cores)/coresPerTest)
	for lane := range lanes {
		running.Go(func() {
			for i := range waiting {
				r.run(i, cores[lane*len(cores)/lanes:(lane+1)*len(cores)/lanes])
			}
		})
	}
	running.Wait()
}

func (r *runner) run(i issue, cores []string) {
	began := time.Now()
	printed, err := r.execute(i, cores)
	v := i.judge(printed, err)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[v]++
	fmt.Printf("%-4s %4.0f s  %s: %s\n", i.bug, time.Since(began).Seconds(), i.name, v)
	if v == unexplained {
		lines := strings.Split(strings.TrimSpace(printed), "\n")
		for _, line := range append(lines[max(0, len(lines)-lastLines):], err.Error()) {
			fmt.Printf("           | %.300s\n", line)
		}
	}
}

func (r *runner) execute(i issue, cores []string) (printed string, err error) {
	scratch, err := os.MkdirTemp(r.dir, "")
	if err != nil {
		return "", err
	}
	defer remove(scratch)
	// A file and not a pipe, so that a process which outlives the test holds nothing up.
	output, err := os.Create(scratch + ".log")
	if err != nil {
		return "", err
	}
	defer output.Close()
	words := []string{"-c", strings.Join(cores, ","), i.script()}
	if i.pkg != "" {
		words = append(words[:2], r.program(i), "-test.v", "-test.run", "^"+i.name+"$")
	}
	patience := limit
	if i.manner == "long" {
		patience = longLimit
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	test := exec.CommandContext(ctx, "taskset", words...)
	test.Dir = i.pkg
	test.Env = append(os.Environ(), "TMPDIR="+scratch)
	test.Stdout = output
	test.Stderr = output
	test.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	test.Cancel = func() error { return syscall.Kill(-test.Process.Pid, syscall.SIGTERM) }
	test.WaitDelay = 20 * time.Second
	err = errors.Join(os.Chmod(scratch, 0o755), test.Run())
	text, _ := os.ReadFile(output.Name())
	return string(text), err
}
