package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/lab/celltest"
	"ledgerline/internal/lab/lane"
)

const samples = `package sample

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"
)

func TestPasses(t *testing.T) {}
func TestSkips(t *testing.T)  { t.Skip("it lacks a tool") }
func TestPartSkips(t *testing.T) { t.Run("part", TestSkips) }
func TestPanics(t *testing.T) { panic("at the disk") }
func TestExits(t *testing.T)  { syscall.Exit(0) }

func TestComplains(t *testing.T) {
	t.Run("well", func(t *testing.T) { t.Log("chatter") })
	t.Run("ill", func(t *testing.T) {
		fmt.Fprintln(t.Output(), "chatter")
		t.Error("a write was lost\nfor good")
	})
}

func Example() {
	fmt.Println("a wrong answer")
	// Output: the right answer
}

func FuzzSeeds(f *testing.F) {
	f.Add(7)
	f.Fuzz(func(t *testing.T, n int) { t.Error("the seed is", n) })
}

func TestHasOneCore(t *testing.T) {
	if runtime.NumCPU() != 1 {
		t.Error("it is not pinned")
	}
}

func TestFailsTheThirdTime(t *testing.T) {
	if os.Mkdir("first", 0o777) != nil && os.Mkdir("second", 0o777) != nil {
		t.Error("at last")
	}
}
`

// TestTheRunnerOnAModuleOfSamples builds and runs real tests.
func TestTheRunnerOnAModuleOfSamples(t *testing.T) {
	for name, c := range map[string]struct {
		options
		// broken, if set, is added to the samples in a second package.
		broken string
		passes bool
		want   []string
	}{
		"each kind of failure": {options: options{tests: "Passes|Panics|Exits|Complains"}, want: []string{
			"1 passed, 3 failed, 0 skipped\n", "panic: at the disk", "without having run the test", "a write was lost", "for good\n  seed: ",
			`repeat: make hunt PACKAGES=./sample TESTS='^TestComplains\b'`, "evidence: /",
		}},
		"an example and a fuzz target": {options: options{tests: "Example|Fuzz"}, want: []string{"0 passed, 2 failed", "a wrong answer", "the seed is 7"}},

		"skips":            {options: options{tests: "Skips"}, passes: true, want: []string{"1 passed, 0 failed, 1 skipped\n", "it lacks a tool\n      sample:TestPartSkips/part"}},
		"unlisted skips":   {options: options{tests: "Skips", strict: true}, want: []string{"0 passed, 2 failed, 0 skipped\n"}},
		"a subtest":        {options: options{tests: "Complains/well"}, passes: true, want: []string{"1 passed, 0 failed"}},
		"no such subtest":  {options: options{tests: "Complains/absent"}, want: []string{"0 passed, 1 failed"}},
		"pinning":          {options: options{tests: "OneCore", width: 1}, passes: true, want: []string{"1 passed, 0 failed"}},
		"a broken package": {options: options{tests: "Passes"}, broken: "var _ = missing", want: []string{"1 passed, 1 failed", "undefined: missing"}},
		"an idle TestMain": {options: options{tests: "Passes"}, broken: "func TestMain(*testing.M) { os.Exit(0) }", want: []string{"1 passed, 1 failed", "lists none"}},
		"a hunt in vain":   {options: options{tests: "Passes", hunt: span{times: 7}}, passes: true, want: []string{"7 passed, 0 failed"}},
		"a hunt":           {options: options{tests: "Third", hunt: span{times: 7}, crowd: 3}, want: []string{"\n2 passed, 5 failed", "at last", "5 of 7 runs failed"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			t.Setenv(celltest.Variable, t.TempDir())
			files := map[string]string{"go.mod": "module samples\ngo 1.26\n", "sample/sample_test.go": samples}
			if c.broken != "" {
				files["broken/broken_test.go"] = samples + c.broken
			}
			for path, text := range files {
				err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, []byte(text), 0o666))
				if err != nil {
					t.Fatal(err)
				}
			}
			c.packages = []string{"./..."}
			var printed strings.Builder
			passed, err := run(t.Context(), c.options, &printed)
			lacks := func(want string) bool { return !strings.Contains(printed.String(), want) }
			if err != nil || passed != c.passes || slices.ContainsFunc(c.want, lacks) || !lacks("chatter") {
				t.Errorf("it returned %v, %v, and should have printed %q but no chatter:\n%s", passed, err, c.want, &printed)
			}
		})
	}
}

func TestEveryJobRunsOnceAndNoCellSharesItsCores(t *testing.T) {
	var jobs []job
	for i := range 200 {
		jobs = append(jobs, job{name: fmt.Sprint(i), class: []class{flood, cell, timed, computes, hostile}[i%5], expected: time.Duration(1+i%7) * time.Second})
	}
	for _, count := range []int{1, 3, 4, 7, 9, 32} {
		synctest.Test(t, func(t *testing.T) {
			var cores lane.Lane
			for i := range count {
				cores = append(cores, 2*i)
			}
			var mu sync.Mutex
			running, runs := map[job]lane.Lane{}, map[job]int{}
			schedule(jobs, cores, lane.Width, 1, func(j job, own lane.Lane) {
				mu.Lock()
				for other, its := range running {
					overlap := slices.ContainsFunc(own, func(core int) bool { return slices.Contains(its, core) })
					mayShare := j.class == computes || other.class == computes || j.class == timed && other.class == timed
					if overlap && !mayShare {
						t.Errorf("a test of the class %s on %v met one of the class %s on %v", j.class, own, other.class, its)
					}
				}
				if len(own) < min(count, lane.Width) {
					t.Errorf("a test got only the cores %v of %v", own, cores)
				}
				running[j] = own
				runs[j]++
				mu.Unlock()
				time.Sleep(j.expected)
				mu.Lock()
				delete(running, j)
				mu.Unlock()
			})
			for _, j := range jobs {
				if runs[j] != 1 {
					t.Errorf("on %d cores, %v ran %d times", count, j, runs[j])
				}
			}
		})
	}
}

func TestThePlanDropsNoTestFromBothBuilds(t *testing.T) {
	for name := range recorded {
		pkg, test, _ := strings.Cut(strings.TrimSuffix(name, " (race)"), ":")
		plain, raced := newJob(pkg, test, "", false), newJob(pkg, test, "", true)
		with, without := options{race: true}, options{}
		if !without.wants(plain) || !with.wants(plain) && !with.wants(raced) {
			t.Errorf("%s is left out", plain)
		}
	}
}

func TestATestThatTheTableLacksIsExpectedToBeUsual(t *testing.T) {
	table := parseDurations("# a comment\n<<<<<<< nonsense\n   99.0s test:TestOld (race)\n")
	for j, want := range map[job]time.Duration{
		{pkg: "test", name: "TestOld", class: cell}:    99 * time.Second,
		{pkg: "test", name: "TestNew", class: cell}:    usualCell,
		{pkg: "client", name: "TestNew", class: timed}: usualTest,
	} {
		got := table.expect(j)
		if got != want {
			t.Errorf("%v is expected to take %v; want %v", j, got, want)
		}
	}
}
