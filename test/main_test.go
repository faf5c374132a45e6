// Package test holds the tests on real processes. Each starts a cell of its own
// from the builds with faults, and keeps a checked load and the checker running
// on it. docs/developing/TESTS.md says what they check.
//
// The short forms must pass on a small, busy machine, so they only log the
// times that the promises limit. With -own-cores, which the runner gives, they
// enforce the 5 s to three votes. With -soak the tests repeat their faults under
// more load, one cell at a time, and enforce every limit.
package test

import (
	"context"
	"errors"
	"flag"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/celltest"
	"ledgerline/internal/lab/lane"
)

var (
	soak     = flag.Bool("soak", false, "run the long forms, and enforce the limits on time")
	ownCores = flag.Bool("own-cores", false, "enforce the time to three votes, since the cell has four cores to itself")
	soakRate = flag.Float64("rate", 10_000, "the operations a second of the long forms")
	seed     = flag.Int64("seed", 1, "the seed of loads, targets and random faults")
)

var (
	// programs is the folder that build fills.
	programs string
	// turns holds a value for each cell that is running.
	turns chan struct{}
)

func TestMain(m *testing.M) {
	flag.Parse()
	turns = make(chan struct{}, form(max(1, runtime.GOMAXPROCS(0)/lane.Width), 1))
	celltest.WithPrograms(func() int {
		programs = celltest.Dir(celltest.Faults)
		return m.Run()
	})
}

// form chooses between the short form and the long.
func form[T any](short, long T) T {
	if *soak {
		return long
	}
	return short
}

func build() error {
	_, err := celltest.BuildFaults()
	return err
}

// The runner runs this test before any other, so that the compiler starves no cell.
func TestTheProgramsBuild(t *testing.T) {
	all := []func() (string, error){current, release4, release5, release6, release7, buildBackdoor, buildFlooder}
	releases, err := filepath.Glob("testdata/releases/*/edits.toml")
	setUp(t, err)
	for _, edits := range releases {
		all = append(all, edited(filepath.Base(filepath.Dir(edits))))
	}
	for _, misdeed := range misdeeds {
		all = append(all, func() (string, error) { return buildHostile(misdeed) })
	}
	var building errgroup.Group
	for _, each := range all {
		building.Go(func() error {
			_, err := each()
			if errors.Is(err, errNoHistory) {
				return nil // the tests that need it say so
			}
			return err
		})
	}
	setUp(t, building.Wait())
}

// takeTurn waits until there are cores for a cell, and its programs. The turn ends with the test.
func takeTurn(t *testing.T) {
	t.Helper()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
	setUp(t, build())
}

// startCell starts a cell of the usual programs, until the test ends. Its logs are kept if the test fails.
func startCell(ctx context.Context, t *testing.T, options cell.Options) *cell.Cell {
	t.Helper()
	if options.Dir == "" {
		options.Dir = t.TempDir()
	}
	options.Programs = programs
	t.Cleanup(func() { celltest.KeepLogs(t, cell.Logs(options.Dir)) })
	started, err := cell.Start(ctx, options)
	setUp(t, err)
	t.Cleanup(func() { _ = started.Stop() })
	t.Cleanup(func() { expectEffects(t, started) })
	return started
}
