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
	neighbours := neighboursOf(kit.Env.Self().ID, kit.Config.Cell.Executors)
	options := variant.Options{Dir: dir, MemoryBytes: kit.Config.MemoryBytes, Reader: pagecache.Beside(dir, neighbours), Writer: background.Alone()}
	options.Phase = phaseOf(kit.Env.Self().ID, kit.Config.Cell.Executors)
	store := &storeOpener{options: options, engine: kit.Open, stopWarming: func() {}}
	// A warden leaves about as much for an executor's page cache as it gives the executor.
	store.warming = osdisk.Warming{ShareBytes: options.MemoryBytes, Neighbours: neighbours}
	kit.Config.Cell.MemoryBytes = options.MemoryBytes
	return executor.New(kit.Env, &kit.Config.Cell, store.open)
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

// neighboursOf counts the other executors on the same machine.
func neighboursOf(self string, executors []node.Member) (neighbours int) {
	place := slices.IndexFunc(executors, func(m node.Member) bool { return m.ID == self })
	for i, m := range executors {
		if place >= 0 && i != place && m.Machine == executors[place].Machine {
			neighbours++
		}
	}
	return neighbours
}

// A storeOpener opens an executor's store, and again after each wipe.
type storeOpener struct {
	options     variant.Options
	engine      variant.Open
	warming     osdisk.Warming
	stopWarming func()
}

// open shows an engine only what a power cut would leave. It takes whatever it can
// read for durable, and its marks then let the kept checkpoints go.
func (o *storeOpener) open() (variant.Store, error) {
	// A page that is being read cannot be dropped from the cache.
	o.stopWarming()
	if err := makeDurableDir(o.options.Dir); err != nil {
		return nil, err
	}
	folder := osdisk.Dir(o.options.Dir)
	if err := folder.Settle(); err != nil {
		return nil, err
	}
	o.stopWarming = o.warming.Start(folder)
	return o.engine(o.options)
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
