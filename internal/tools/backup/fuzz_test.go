package backup

import (
	"maps"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
)

// FuzzTree checks a sound tree with any records put over it, as a backup with right checksums could hold.
func FuzzTree(f *testing.F) {
	fuzzOver(f, soundState(), func(t *testing.T, s state) Report {
		report := s.check(t)
		if report.Records != uint64(len(s)) {
			t.Errorf("%d records: %+v", len(s), report)
		}
		return report
	})
}

// FuzzConversion does the same with a tree of the first specification.
func FuzzConversion(f *testing.F) {
	fuzzOver(f, oldState(), func(t *testing.T, s state) Report { return s.checkOld(t) })
}

func fuzzOver(f *testing.F, sound state, check func(*testing.T, state) Report) {
	const seedsPerTable = 4
	seeds := map[byte]int{}
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(sound))) {
		seeds[key[0]]++
		if seeds[key[0]] <= seedsPerTable {
			var changes record.Batch
			changes.Put([]byte(key), []byte(sound[key]))
			f.Add([]byte(changes))
		}
	}
	f.Fuzz(func(t *testing.T, changes []byte) {
		s := maps.Clone(sound)
		for c := range record.Batch(changes).All() {
			if c.Deleted {
				delete(s, string(c.Key))
			} else if len(c.Key) > 0 { // as format.Read ensures
				s[string(c.Key)] = string(c.Value)
			}
		}
		if len(s) == 0 {
			return
		}
		report := check(t, s)
		if maps.Equal(s, sound) && report.Problems > 0 || report.Inodes == 0 && report.Problems == 0 {
			t.Errorf("%+v", report)
		}
	})
}
