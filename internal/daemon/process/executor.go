package process

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"ledgerline/internal/core/executor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/daemon/release"
)

// MainExecutor runs an executor around a variant, and never returns.
func MainExecutor(open variant.Open) {
	name := filepath.Base(os.Args[0])
	switch strings.Join(os.Args[1:], " ") {
	case "--version":
		fmt.Print(release.Own().Describe(name))
	case "--help", "-h":
		fmt.Printf("%s is one of a cell's executors. A warden starts it: see `ledgerline up --help`.\n", name)
	default:
		exit(run(&Kit{Open: open}, buildExecutor))
	}
}

func buildExecutor(kit *Kit) (node.Actor, error) {
	dir := filepath.Join(kit.Config.Dir, "store")
	options := variant.Options{Dir: dir, MemoryBytes: kit.Config.MemoryBytes, Reader: pagecache.New(dir), Writer: background.Alone()}
	options.Phase = phaseOf(kit.Env.Self().ID, kit.Config.Cell.Executors)
	return executor.New(kit.Env, &kit.Config.Cell, func() (variant.Store, error) { return openSettled(options, kit.Open) })
}

// phaseOf spreads the copies of a variant evenly, and shifts each variant's by a little, so that no two executors have the same.
func phaseOf(self string, executors []node.Member) float64 {
	place := slices.IndexFunc(executors, func(m node.Member) bool { return m.ID == self })
	if place < 0 {
		return 0
	}
	var fellows []int
	for i, m := range executors {
		if m.Variant == executors[place].Variant {
			fellows = append(fellows, i)
		}
	}
	_, shift := math.Modf(float64(fellows[0]) * math.Phi)
	return (float64(slices.Index(fellows, place)) + shift) / float64(len(fellows))
}

// openSettled shows an engine only what a power cut would leave. It takes whatever it can
// read for durable, and its marks then let the kept checkpoints go.
func openSettled(options variant.Options, open variant.Open) (variant.Store, error) {
	if err := makeDurableDir(options.Dir); err != nil {
		return nil, err
	}
	if err := osdisk.Dir(options.Dir).Settle(); err != nil {
		return nil, err
	}
	return open(options)
}

// makeDurableDir syncs the parent, which a variant knows nothing of.
func makeDurableDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(dir))
	if err != nil {
		return err
	}
	defer parent.Close()
	return parent.Sync()
}
