package mutants

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	selection = flag.String("mutants", "", "run the mutants whose names match this pattern")
	atOnce    = flag.Int("at-once", 3, "how many mutants run at a time")
	seeds     = flag.Int("seeds", 3000, "how many of the simulator's seeds a mutant must pass to survive")
	patience  = flag.Duration("patience", 30*time.Minute, "how long one package's tests may take")
)

var errSurvived = errors.New("SURVIVED")

// TestEveryMutantApplies keeps the mutants in step with the code.
func TestEveryMutantApplies(t *testing.T) {
	for _, name := range mutantNames(t) {
		m, err := readMutant(name)
		if err == nil {
			_, err = m.source()
		}
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// TestTheSimulatorCanFail runs two mutants that the first few seeds catch, and so is
// quick enough for `make test`. The simulator's own tests are its baseline there.
func TestTheSimulatorCanFail(t *testing.T) {
	for _, name := range []string{"voter-release-on-one-reply", "host-reply-before-sync"} {
		m, err := readMutant(name)
		if err != nil {
			t.Fatal(err)
		}
		overlay, err := m.plant(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		printed, _ := simulator.run(overlay, m.caughtBy...)
		if m.catcher(printed) == "" {
			t.Errorf("%s was not caught by %q:\n%s", name, m.caughtBy, printed)
		}
	}
}

// TestMutants demands that every selected mutant be caught, and prints by what.
func TestMutants(t *testing.T) {
	if *selection == "" {
		t.Skip("needs -mutants")
	}
	names := selected(t)
	outcomes := make([]string, len(names))
	var running errgroup.Group
	running.SetLimit(*atOnce)
	for i, name := range names {
		dir := t.TempDir()
		running.Go(func() error {
			outcome, err := hunt(name, dir)
			if err != nil {
				outcome, _, _ = strings.Cut(err.Error(), "\n")
				t.Errorf("%s: %v", name, err)
			} else {
				t.Logf("%s: %s", name, outcome)
			}
			outcomes[i] = outcome
			return nil
		})
	}
	running.Wait()

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "MUTANT\tCAUGHT BY")
	for i, name := range names {
		fmt.Fprintf(table, "%s\t%s\n", name, outcomes[i])
	}
	table.Flush()
}

func selected(t *testing.T) (names []string) {
	pattern, err := regexp.Compile(*selection)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range mutantNames(t) {
		if pattern.MatchString(name) {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		t.Fatalf("no mutant's name matches %q", *selection)
	}
	return names
}

// hunt plants a mutant in dir, and returns the first test that catches it.
func hunt(name, dir string) (caughtBy string, err error) {
	m, err := readMutant(name)
	if err != nil {
		return "", err
	}
	overlay, err := m.plant(dir)
	if err != nil {
		return "", err
	}
	suites, err := m.suites()
	if err != nil {
		return "", err
	}
	survived := errSurvived
	for _, s := range suites {
		err = s.checkBaseline()
		if err != nil {
			return "", err
		}
		printed, err := s.run(overlay, m.caughtBy...)
		if err == nil {
			continue
		}
		catcher := m.catcher(printed)
		if catcher != "" {
			return s.pkg + " " + catcher, nil
		}
		survived = fmt.Errorf("%w, though %s failed in a way that does not count\n%.2000s", survived, s.pkg, printed)
	}
	return "", survived
}
