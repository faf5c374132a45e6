package sqlite

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

func sortedChanges(changes record.Batch) (sorted record.Batch) {
	last := map[string]record.Change{}
	for c := range changes.All() {
		last[string(c.Key)] = c
	}
	for _, key := range slices.Sorted(maps.Keys(last)) {
		sorted.Add(last[key])
	}
	return sorted
}

func TestAPageOlderThanTheUnstoredNamesIsMadeAgain(t *testing.T) {
	s := openSmall(t, t.TempDir())
	defer s.Close()
	m, err := s.Start(0, 0)
	must(t, err)
	defer m.Stop()
	create := func(round uint64, name string) {
		var out variant.Results
		writes := []meta.Call{{Request: meta.Request{Op: meta.OpCreate, Path: name}}}
		must(t, m.Apply(&variant.Round{Number: round, Writes: writes}, &out))
		must(t, s.Apply(round, sortedChanges(out.Changes)))
		m.Stored(round)
	}
	lists := func(name string) bool {
		reply, err := m.Read(&meta.Call{Request: meta.Request{Op: meta.OpList}}, nil)
		must(t, err)
		return bytes.Contains(reply, []byte(name))
	}
	create(1, "first")
	if !lists("first") {
		t.Fatal("the first name is not listed")
	}
	create(2, "second")
	for round := uint64(3); round < 6; round++ {
		create(round, "first") // fails, and so changes nothing
	}
	if !lists("second") {
		t.Error("a name that the machine has forgotten is not listed")
	}
}
