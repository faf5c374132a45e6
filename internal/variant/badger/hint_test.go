package badger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// Hints of every age, also from before changes that the overlay has forgotten,
// must give the replies that a search without them gives.
func TestHintsChangeNoReply(t *testing.T) {
	s := openIn(t, t.TempDir())
	defer s.Close()
	started, err := s.Start(0, 0)
	check(t, err)
	m, random := started.(*machine), rand.New(rand.NewPCG(1, 2))
	name := func() string { return fmt.Sprint(random.IntN(24)) }
	dir := func() string { return fmt.Sprint("top/", random.IntN(3)) }
	file := func() string { return dir() + "/" + name() }
	reads := make([]meta.Call, 128)
	for i := 0; i < len(reads); i += 2 {
		reads[i].Request = meta.Request{Op: meta.OpStat, Path: file()}
		reads[i+1].Request = meta.Request{Op: meta.OpList, Path: dir(), Name: name(), Limit: random.Uint32N(8)}
	}
	var unstored record.Batch
	for round := uint64(1); round < 2000; round++ {
		out := applyRound(t, m, round, []meta.Request{{Op: meta.OpMkdir, Path: "top", Mode: 0o755}, []meta.Request{
			{Op: meta.OpMkdir, Path: dir(), Mode: 0o755}, {Op: meta.OpCreate, Path: file()}, {Op: meta.OpCreate, Path: file()},
			{Op: meta.OpUnlink, Path: file()}, {Op: meta.OpSetAttr, Path: file()}, {Op: meta.OpLink, Path: file(), ToPath: file()},
			{Op: meta.OpRename, Path: file(), ToPath: file()}, {Op: meta.OpRename, Path: dir(), ToPath: dir(), Flags: meta.Exchange},
		}[random.IntN(8)]})
		if unstored = append(unstored, out.Changes...); random.IntN(20) == 0 {
			check(t, s.Apply(round, unstored.Sorted()))
			m.Stored(round)
			unstored = nil
		}
		m.Prefetch(reads[random.IntN(len(reads)-4):][:4])
		for i := range reads {
			got, err := m.Read(&reads[i], nil)
			check(t, err)
			m.hint = noHint
			start := m.beginReply(nil)
			if want := m.endReply(start, m.read(&reads[i], &m.globals)); !bytes.Equal(got, want) {
				t.Fatalf("round %d: %v %s: got %x, want %x", round, reads[i].Op, reads[i].Path, got, want)
			}
		}
	}
	if m.hints.of(&reads[64]).isEmpty() || m.hints.of(&reads[65]).listing.Load() == nil {
		t.Error("Prefetch left no hints")
	}
}
