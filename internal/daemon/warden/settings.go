package warden

import (
	"encoding/json"
	"os"
	"slices"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/input"
)

// No cell commits its settings, and a stale copy of the deployment's folder looks like the latest. So each edit
// of them gets a random name, and a warden takes settings only from a folder that has every edit which it has seen.

const settingsName = "settings.json"

// Settings are what an operator may change of a cell, besides where its nodes run.
type Settings struct {
	RatedLoad      int
	ExecutorMemory input.Bytes
	RotateEvery    time.Duration
}

// Edits are the names of the edits that a folder's settings descend from.
type Edits []string

// HasAll reports whether none of some others is missing.
func (e Edits) HasAll(others Edits) bool {
	return !slices.ContainsFunc(others, func(edit string) bool { return !slices.Contains(e, edit) })
}

// SettingsNote is what a warden goes by.
type SettingsNote struct {
	Edits Edits
	Cells map[string]Settings
}

// Differs reports whether a layout has other settings for any of the noted cells.
func (n SettingsNote) Differs(l *cluster.Layout) bool {
	return slices.ContainsFunc(l.Cells, func(c cluster.Cell) bool {
		noted, isNoted := n.Cells[c.Name]
		return isNoted && noted != Settings{c.RatedLoad, c.ExecutorMemory, c.RotateEvery}
	})
}

// Over returns a copy of a layout that has the noted settings.
func (n SettingsNote) Over(l *cluster.Layout) *cluster.Layout {
	l = l.Clone()
	for name, noted := range n.Cells {
		if c := l.Cell(name); c != nil {
			c.RatedLoad, c.ExecutorMemory, c.RotateEvery = noted.RatedLoad, noted.ExecutorMemory, noted.RotateEvery
		}
	}
	return l
}

// SettingsOf returns a note of a layout's.
func SettingsOf(l *cluster.Layout, edits Edits) SettingsNote {
	note := SettingsNote{edits, map[string]Settings{}}
	for _, c := range l.Cells {
		note.Cells[c.Name] = Settings{c.RatedLoad, c.ExecutorMemory, c.RotateEvery}
	}
	return note
}

// Settings are empty if there is no sound note, so that the folder's stand.
func (w *Warden) Settings() (noted SettingsNote) {
	encoded, _ := os.ReadFile(w.path(settingsName))
	if json.Unmarshal(encoded, &noted) != nil {
		return SettingsNote{}
	}
	return noted
}

// Settle returns the layout to run: a folder's own, or a copy with the settings in use if a stale folder would change them.
func (w *Warden) Settle(l *cluster.Layout, edits Edits) *cluster.Layout {
	noted := w.Settings()
	switch {
	case len(edits) > 0 && edits.HasAll(noted.Edits):
		encoded, _ := json.Marshal(SettingsOf(l, edits)) // it holds nothing that could fail
		err := disk.Replace(osdisk.Dir(w.dir), settingsName, encoded)
		if err != nil {
			w.log.Error("cannot note the settings", "error", err)
		}
	case noted.Differs(l):
		return noted.Over(l)
	}
	return l
}
