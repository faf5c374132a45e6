package warden

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/daemon/cluster"
)

func TestACellBeginsOnlyOnASoundPermitThatWasNeverUsed(t *testing.T) {
	const cell = "cell-0"
	tomorrow := time.Now().Add(PermitLasts)
	for name, spoil := range map[string]func(f *founding) error{
		"missing":                 func(f *founding) error { return os.Remove(filepath.Join(f.dir, PermitsDir, cell)) },
		"empty":                   func(f *founding) error { return os.Truncate(filepath.Join(f.dir, PermitsDir, cell), 0) },
		"expired":                 func(f *founding) error { return Permit(f.dir, cell, time.Now().Add(-time.Hour)) },
		"used, and the note lost": func(f *founding) error { return errors.Join(f.note(), os.Remove(f.path())) },
		"used, and copied again":  func(f *founding) error { return errors.Join(f.note(), Permit(f.dir, cell, tomorrow)) },
	} {
		t.Run(name, func(t *testing.T) {
			m := &machine{t: t, dir: t.TempDir()}
			restarted := func() *founding { return &founding{dir: m.dir, cell: cell} }
			m.check(Permit(m.dir, cell, tomorrow))
			m.check(spoil(restarted()))
			if !restarted().past() {
				t.Error("the cell may begin")
			}
			m.check(PermitAgain(m.dir, cell, tomorrow))
			if restarted().past() {
				t.Error("the cell may not begin on an operator's word")
			}
		})
	}
}

func TestRootsNotesAndPermitsBelongToTheFoldersOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write in another's folder")
	}
	const owner = 4321
	m := &machine{t: t, dir: t.TempDir()}
	m.check(os.Chown(m.dir, owner, owner))
	m.check(NoteFounding(m.dir, "cell-0"))
	m.check(Permit(m.dir, "cell-1", time.Now()))
	for _, name := range []string{FoundedDir, FoundedDir + "/cell-0", PermitsDir, PermitsDir + "/cell-1"} {
		var stat syscall.Stat_t
		m.check(syscall.Stat(filepath.Join(m.dir, name), &stat))
		if stat.Uid != owner || stat.Gid != owner {
			t.Errorf("%s belongs to %d:%d", name, stat.Uid, stat.Gid)
		}
	}
}

func TestNoPermitStartsAnImportedCellWithoutItsData(t *testing.T) {
	m := &machine{t: t, dir: t.TempDir()}
	m.check(PermitAgain(m.dir, "cell-0", time.Now().Add(PermitLasts)))
	err := CheckData(m.dir, &cluster.Layout{Cells: []cluster.Cell{{Name: "cell-0", Imported: true}}})
	if err == nil || strings.Contains(err.Error(), "ledgerline begin") {
		t.Errorf("it is not refused with advice that works: %v", err)
	}
}
