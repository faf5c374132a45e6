package mutants

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

const simulatorPackage = "./internal/lab/sim"

// suite is one run of `go test`: a package, and a pattern unless all its tests are meant.
type suite struct{ pkg, pattern string }

var simulator = suite{simulatorPackage, "^TestSeeds$"}

// runGo runs the go command at the root. The overlay, if there is one, travels in
// the environment, so that it also reaches the programs that a test builds.
func runGo(overlay string, args ...string) (printed string, err error) {
	flags := os.Getenv("GOFLAGS")
	if overlay != "" {
		flags += " -overlay=" + overlay
	}
	command := exec.Command("go", args...)
	command.Dir = root
	command.Env = append(os.Environ(), "GOFLAGS="+flags, "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	return string(output), err
}

// realCell lets one suite at a time run a cell of real processes. One that
// another starved could fail, and be taken to have caught a bug.
var realCell sync.Mutex

// run stops the simulator at the first breach of one of the rules, or of any if there are none.
func (s suite) run(overlay string, rules ...string) (printed string, err error) {
	if s.pkg == "./test" || strings.HasPrefix(s.pkg, "./cmd/") {
		realCell.Lock()
		defer realCell.Unlock()
	}
	args := []string{"test", "-tags=faults", "-vet=off", "-count=1", "-failfast", "-timeout=" + patience.String(), "-run=" + s.pattern, s.pkg}
	if s == simulator {
		var patterns []string
		for _, rule := range rules {
			patterns = append(patterns, regexp.QuoteMeta(rule))
		}
		args = append(args, fmt.Sprint("-seeds=", *seeds), "-first", "-rules="+strings.Join(patterns, "|"))
	}
	return runGo(overlay, args...)
}

// baselines holds a func() error for each suite, so that each runs unmutated only once.
var baselines sync.Map

// checkBaseline says why a failure of the suite would prove nothing, if that is so.
func (s suite) checkBaseline() error {
	check, _ := baselines.LoadOrStore(s, sync.OnceValue(func() error {
		printed, err := s.run("")
		if err != nil {
			return fmt.Errorf("%s fails without any mutant: %w\n%s", s.pkg, err, printed)
		}
		if strings.Contains(printed, "[no tests to run]") && s.pattern != "" {
			return fmt.Errorf("%s has no test like %q", s.pkg, s.pattern)
		}
		return nil
	}))
	return check.(func() error)()
}

// suites lists those that may catch a mutant, in the order in which they are tried.
func (m *mutant) suites() ([]suite, error) {
	if m.caughtBy != nil {
		return []suite{simulator}, nil
	}
	suites := []suite{{pkg: m.pkg()}}
	for _, line := range m.tests {
		pkg, pattern, _ := strings.Cut(line, " ")
		suites = append(suites, suite{pkg, pattern})
	}
	simulated, err := runGo("", "list", "-tags=faults", "-deps", simulatorPackage)
	if err != nil {
		return nil, fmt.Errorf("listing the simulator's packages: %w\n%s", err, simulated)
	}
	if slices.Contains(strings.Fields(simulated), "ledgerline"+strings.TrimPrefix(m.pkg(), ".")) {
		suites = append(suites, simulator)
	}
	return suites, nil
}

var (
	brokenRule = regexp.MustCompile(`(seed \d+) at \S+ broke "(.*?)": `)
	failedTest = regexp.MustCompile(`(?m)^--- FAIL: (\S+)`)
	panicked   = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)
)

// catcher names what caught the mutant in the output of a suite that failed. It is
// empty unless an assertion failed or the code panicked: a suite that ran out of
// time or was killed may only have met a busy machine.
func (m *mutant) catcher(printed string) string {
	for _, found := range brokenRule.FindAllStringSubmatch(printed, -1) {
		seed := found[1]
		rule := found[2]
		expected := slices.ContainsFunc(m.caughtBy, func(prefix string) bool { return strings.HasPrefix(rule, prefix) })
		if expected || m.caughtBy == nil {
			return fmt.Sprintf("%s broke %q", seed, rule)
		}
	}
	if m.caughtBy != nil {
		return ""
	}
	found := failedTest.FindStringSubmatch(printed)
	if found != nil {
		return found[1]
	}
	crash := panicked.FindString(printed)
	if strings.HasPrefix(crash, "panic: test timed out") {
		return ""
	}
	return crash
}

func TestOnlyAnAssertionOrAPanicCatches(t *testing.T) {
	const breach = "--- FAIL: TestSeeds (1s)\n    sim_test.go:9: seed 7 at 2s broke \"P1: saved\": a write is gone\n"
	for _, c := range []struct {
		printed  string
		caughtBy []string
		want     string
	}{
		{printed: "--- FAIL: TestVote (0.00s)\nFAIL\n", want: "TestVote"},
		{printed: "panic: index out of range\n", want: "panic: index out of range"},
		{printed: "panic: test timed out after 10m0s\n"},
		{printed: "FAIL\tledgerline/test [build failed]\n"},
		{printed: "signal: killed\nFAIL\n"},
		{printed: breach, want: `seed 7 broke "P1: saved"`},
		{printed: breach, caughtBy: []string{"P2", "P1"}, want: `seed 7 broke "P1: saved"`},
		{printed: breach, caughtBy: []string{"P2"}},
	} {
		m := &mutant{caughtBy: c.caughtBy}
		got := m.catcher(c.printed)
		if got != c.want {
			t.Errorf("with rules %q, %q gave %q, and not %q", c.caughtBy, c.printed, got, c.want)
		}
	}
}
