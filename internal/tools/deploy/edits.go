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

// catchUpWithEdits lets a layout follow the settings that the wardens use. If it has others, that is itself an edit.
func (f Folder) catchUpWithEdits(s *Survey, next *cluster.Layout) (wasBehind bool, err error) {
	inUse := s.missedSettings()
	if inUse.Edits == nil {
		return false, nil
	}
	if inUse.Differs(next) {
		inUse.Edits = append(inUse.Edits, rand.Text())
	}
	return true, f.addEdits(inUse.Edits...)
}

func (f Folder) addEdits(more ...string) error {
	edits := append(orders.EditsIn(string(f)), more...)
	slices.Sort(edits)
	return orders.WriteEdits(string(f), slices.Compact(edits))
}

// missedSettings returns the latest of the wardens' settings that descend from an edit which the folder lacks, with all such edits.
func (s *Survey) missedSettings() (missed warden.SettingsNote) {
	most := 0
	for _, answer := range s.answers {
		if inUse := answer.Settings; !s.edits.HasAll(inUse.Edits) {
			missed.Edits = append(missed.Edits, inUse.Edits...)
			if len(inUse.Edits) > most {
				missed.Cells, most = inUse.Cells, len(inUse.Edits)
			}
		}
	}
	return missed
}
