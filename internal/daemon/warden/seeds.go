package warden

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
)

// importName is the file of a warden's folder that says which import has left the executors' seeds. Earlier releases left none.
const importName = "import"

func importOf(layout *cluster.Layout) string {
	return fmt.Sprintln(layout.Backup, layout.ImportedAt)
}

func seedsIn(dir string) []string {
	seeds, _ := fs.Glob(os.DirFS(dir), DataDir(".", "*", "*")+"/"+checkpoint.SeedFile) // the pattern is well formed
	return seeds
}

// BeginSeeding removes the seeds of any earlier import from a warden's folder, and notes whose the next are.
func BeginSeeding(dir string, layout *cluster.Layout) error {
	noted, _ := os.ReadFile(filepath.Join(dir, importName)) // what cannot be read is replaced
	if string(noted) == importOf(layout) {
		return nil
	}
	for _, seed := range seedsIn(dir) {
		err := osdisk.Dir(filepath.Join(dir, filepath.Dir(seed))).Remove(checkpoint.SeedFile)
		if err != nil {
			return err
		}
	}
	return disk.Replace(osdisk.Dir(dir), importName, []byte(importOf(layout)))
}

// refuseOtherSeeds keeps another backup, or the same with other numbers, from becoming the cell's state.
func (w *Warden) refuseOtherSeeds(layout *cluster.Layout) error {
	noted, err := os.ReadFile(w.path(importName))
	switch {
	case errors.Is(err, fs.ErrNotExist), string(noted) == importOf(layout):
		return nil
	case err != nil:
		return err
	case len(seedsIn(w.dir)) == 0:
		return osdisk.Dir(w.dir).Remove(importName) // or an executor could stop its machine by making a seed
	}
	return fmt.Errorf("%s was filled by another import than this cluster's; run `ledgerline import --machine` there again, or empty it", w.dir)
}
