package archive

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/meta"
)

func TestAChangeOfTheSetThatIsOvertakenLosesNothing(t *testing.T) {
	for others := range uint64(4) {
		bulk := newRig(t).session.Bulk()
		next := uint64(0)
		must(0, changeSet(t.Context(), bulk, func(s *badSet) {
			for ; next < others; next++ {
				must(0, changeSet(t.Context(), bulk, func(s *badSet) { s.add([]storedFinding{{Inode: 10 + next}}) }))
			}
			s.add([]storedFinding{{Inode: 9}})
		}))
		if got := must(readSet(t.Context(), bulk)).files; uint64(len(got)) != others+1 {
			t.Errorf("after %d other changes the set has %v", others, got)
		}
	}
}

func TestAFullSetFitsAndCountsWhatItCannotHold(t *testing.T) {
	var found []storedFinding
	for i := range uint64(30_000) {
		found = append(found, storedFinding{Path: fmt.Append(nil, "/", i), Condition: Missing, Inode: 1<<59 + i})
	}
	s := &badSet{generation: 1 << 60, files: map[uint64]storedFinding{}}
	s.noteOverflow(s.add(found), strings.Repeat("/n", 2000), vantageAt("elsewhere"))
	s.noteOverflow(s.add(found), strings.Repeat("/n", 2000), vantageAt("elsewhere"))
	value := s.encode()
	s = must(decodeSet(value))
	if len(value) > meta.MaxXattrValue || s.overflow == 0 || len(s.files)+int(s.overflow) != len(found) {
		t.Errorf("%d bytes hold %d files, and count %d more", len(value), len(s.files), s.overflow)
	}
}
