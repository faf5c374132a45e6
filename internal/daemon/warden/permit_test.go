package warden

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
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
