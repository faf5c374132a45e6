// Package test holds the tests on real processes. Each starts a cell of its own
// from the builds with faults, and keeps a checked load and the checker running
// on it. docs/PROMISES.md says which promise each test is for.
//
// The short forms must pass on a small, busy machine, so they only log the
// times that the promises limit. With -soak the tests repeat their faults under
// more load, one cell at a time, and enforce the limits.
package test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
)

var (
	soak     = flag.Bool("soak", false, "run the long forms, and enforce the limits on time")
	soakRate = flag.Float64("rate", 10_000, "the operations a second of the long forms")
	seed     = flag.Int64("seed", 1, "the seed of loads, targets and random faults")
)

// coresPerCell keeps the cells of parallel tests from starving each other.
const coresPerCell = 4

var (
	programs string
	// turns holds a value for each cell that is running.
	turns chan struct{}
)

func TestMain(m *testing.M) {
	flag.Parse()
	turns = make(chan struct{}, form(max(1, runtime.GOMAXPROCS(0)/coresPerCell), 1))
	var err error
	if programs, err = os.MkdirTemp("", "ledgerline-programs-"); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	defer os.RemoveAll(programs)
	m.Run()
}

// form chooses between the short form and the long.
func form[T any](short, long T) T {
	if *soak {
		return long
	}
	return short
}

// build makes the programs. It first looks at their sources, because "go test"
// would otherwise keep a cached result when they change.
var build = sync.OnceValue(func() error {
	for _, dir := range []string{"../cmd", "../internal"} {
		if err := filepath.WalkDir(dir, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return err
		}
	}
	printed, err := exec.Command("go", "build", "-tags", "faults", "-o", programs+"/", "../cmd/...").CombinedOutput()
	if err != nil {
		return errors.Join(err, errors.New(string(printed)))
	}
	return nil
})
