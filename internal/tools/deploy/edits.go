package deploy

import (
	"crypto/rand"
	"slices"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/warden"
)

// noteEdit gives a name to the change, if a layout's settings differ from those that the folder has (warden.Edits).
func (f Folder) noteEdit(next *cluster.Layout) error {
	written, _ := f.Layout() // a new folder has none
	if written == nil || !warden.SettingsOf(written, nil).Differs(next) {
		return nil
	}
	return f.addEdits(rand.Text())
}

// catchUpWithEdits lets the folder's settings follow those that the wardens use. If they differ, that is itself an edit.
func (f Folder) catchUpWithEdits(s *Survey, own *cluster.Layout) error {
	var lacking warden.Edits
	for _, answer := range s.answers {
		if inUse := answer.Settings; !s.edits.HasAll(inUse.Edits) {
			if len(lacking) == 0 && inUse.Differs(own) {
				lacking = append(lacking, rand.Text())
			}
			lacking = append(lacking, inUse.Edits...)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return f.addEdits(lacking...)
}

func (f Folder) addEdits(more ...string) error {
	edits := append(orders.EditsIn(string(f)), more...)
	slices.Sort(edits)
	return orders.WriteEdits(string(f), slices.Compact(edits))
}

func (s *Survey) lacksEdits() bool {
	for _, answer := range s.answers {
		if !s.edits.HasAll(answer.Settings.Edits) {
			return true
		}
	}
	return false
}
