package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// SeedFile is the backup of one cell that an import leaves in an executor's folder.
const SeedFile = "seed"

// GrowSeed turns a batch of a seed into the batches that the store loads. Only the build
// with faults replaces it, so that the lab can sow a cell (docs/developing/SOWING.md).
var GrowSeed = func(records record.Batch, load func(record.Batch) error) error { return load(records) }

// plantSeed makes the store from the seed, if there is one. The seed is removed
// only once the store is durable, so a crash just starts this again.
func (mgr *Manager) plantSeed() error {
	folder := mgr.env.Disk()
	names, err := folder.List(".")
	if err != nil || !slices.Contains(names, SeedFile) {
		return err
	}
	// The checkpoint log is opened only once the seed is gone, so a store beside one is not half of this backup.
	if slices.Contains(names, logDir) {
		return errors.New("a backup was left in a folder that is already in use: remove the seed, or empty the folder")
	}
	mgr.env.Log().Info("loading the backup")
	if err := folder.Remove(storeDir); err != nil {
		return err
	}
	seed, err := folder.Open(SeedFile)
	if err != nil {
		return err
	}
	defer seed.Close()
	store, err := mgr.open()
	if err != nil {
		return err
	}
	err = errors.Join(loadSeed(store, io.NewSectionReader(seed, 0, math.MaxInt64)), store.Close())
	if errors.Is(err, format.ErrForeign) {
		return fmt.Errorf("%w: %w", node.ErrForeign, err)
	}
	if errors.Is(err, format.ErrDamaged) {
		return fmt.Errorf("%w: %w", node.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	if _, err := adoptFolder(folder); err != nil {
		return err
	}
	return folder.Remove(SeedFile)
}

// loadSeed follows each batch with an empty checkpoint, as in a resync: a store
// may hold what it has loaded in memory until one comes.
func loadSeed(store variant.Store, seed io.Reader) error {
	var checkpoint uint64
	load := func(records record.Batch) error {
		if err := store.Load(records); err != nil {
			return err
		}
		if checkpoint++; checkpoint >= node.ImportedCheckpoint {
			return nil
		}
		return store.Apply(checkpoint, nil)
	}
	_, err := format.Read(seed, func(_ *format.Cell, records record.Batch) error { return GrowSeed(records, load) })
	if err == nil {
		err = store.Apply(node.ImportedCheckpoint, nil)
	}
	if err != nil {
		return err
	}
	return store.Flush()
}
