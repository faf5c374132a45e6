package warden

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/cluster"
)

// A cell is founded once. Empty disks cannot show whether that has happened, since they may
// only not be mounted. So a warden notes it away from the data, in the folder of its orders.

// FoundedDir holds an empty file for each cell that has begun.
const FoundedDir = "founded"

// renoteEvery is how soon a note is back after a new copy of the machine's folder has replaced it.
const renoteEvery = time.Second

// NoteFoundingsIn names the folder of the warden's orders, and must be called before Run. If the notes
// cannot be written there, it says so, and the warden's monitors will take no part in founding a cell.
func (w *Warden) NoteFoundingsIn(dir string) error {
	w.ordersDir = dir
	err := canNoteIn(dir)
	if err != nil {
		return fmt.Errorf("no new cell can begin, since the warden cannot note that in %s: %w", dir, err)
	}
	return nil
}

func canNoteIn(dir string) error {
	err := unix.Access(filepath.Join(dir, FoundedDir), unix.W_OK)
	if errors.Is(err, fs.ErrNotExist) {
		return unix.Access(dir, unix.W_OK)
	}
	return err
}

// founding is what a warden knows of one cell's beginning.
type founding struct {
	// dir is that of the orders, or empty if the warden keeps no notes.
	dir, cell string
	// seen is set once the cell has had a leader, and noted once the folder says so.
	seen, noted atomic.Bool
	// notedAt and failing belong to the caller of note.
	notedAt time.Time
	failing bool
}

func (f *founding) path() string { return filepath.Join(f.dir, FoundedDir, f.cell) }

// past reports whether the cell may have begun. It is false only on a permit, and if a note would show otherwise.
func (f *founding) past() bool {
	if f.dir == "" {
		return false
	}
	if f.seen.Load() || !time.Now().Before(PermittedUntil(f.dir, f.cell)) {
		return true
	}
	_, err := os.Lstat(f.path())
	return !errors.Is(err, fs.ErrNotExist) || canNoteIn(f.dir) != nil
}

func (f *founding) unnoted() bool { return f.dir != "" && !f.noted.Load() }

// note takes the news that the cell has a leader. Of several failures in a row it returns the first.
func (f *founding) note() error {
	if f.dir == "" || time.Since(f.notedAt) < renoteEvery {
		return nil
	}
	f.seen.Store(true)
	f.notedAt = time.Now()
	err := NoteFounding(f.dir, f.cell)
	f.noted.Store(err == nil)
	known := f.failing
	f.failing = err != nil
	if known {
		return nil
	}
	return err
}

// StartAnew is the advice for a cluster whose first cell has lost everything.
const StartAnew = "import a backup into a new folder, or start a new cluster in one. " +
	"The first cell cannot begin again, since it held the cluster's revocations and led to the other cells' volumes"

// CheckData refuses the folder of a whole cluster in which a cell that may not begin has no data at all.
func CheckData(dir string, layout *cluster.Layout) error {
	for i, cell := range layout.Cells {
		b := BeginningIn(dir, cell.Name)
		needsData := cell.Imported || b.Founded || b.PermittedUntil.IsZero() && HasAuthority(dir)
		if !needsData || hasData(dir, cell) {
			continue
		}
		advice := fmt.Sprintf("import a backup into a new folder; or run `ledgerline begin %s --dir %s`, and the cell begins again, empty", cell.Name, dir)
		switch {
		case cell.Imported:
			advice = "import a backup into a new folder, since an imported cell cannot begin empty"
		case i == 0:
			advice = StartAnew
		}
		return fmt.Errorf("the data of %s is missing from %s: mount its disk, or put the folder back. If it is lost, %s",
			cell.Name, DataDir(dir, cell.Name, ""), advice)
	}
	return nil
}

// HasAuthority reports whether the folder of a whole cluster has one. Until then nothing can have run there.
func HasAuthority(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, "keys", "authority.pem"))
	return !errors.Is(err, fs.ErrNotExist)
}

// hasData also counts a store that was set aside, which a recovery can use.
func hasData(dir string, cell cluster.Cell) bool {
	nodes, _ := os.ReadDir(DataDir(dir, cell.Name, ""))
	return slices.ContainsFunc(nodes, func(n fs.DirEntry) bool { return folder(DataDir(dir, cell.Name, n.Name())).hasData() })
}
