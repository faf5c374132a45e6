package backup

import (
	"maps"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// FuzzTree checks a small sound tree with any records put over it, as a backup with right checksums could hold.
func FuzzTree(f *testing.F) {
	sound := state{"g": numbers(4, 0, 0, 1, 1), keyOf(xattrTable, 3, "note"): ""}
	sound.inode(meta.Attr{Inode: 1, Type: meta.TypeDirectory, Nlink: 3, Size: 1, Parent: 1})
	sound.inode(meta.Attr{Inode: 2, Type: meta.TypeDirectory, Nlink: 2, Size: 1, Parent: 1, Text: "d"})
	sound.inode(meta.Attr{Inode: 3, Type: meta.TypeFile, Nlink: 1, Parent: 2, Xattrs: 1})
	sound.entry(1, "d", 2, meta.TypeDirectory)
	sound.entry(2, "f", 3, meta.TypeFile)
	for _, key := range slices.Sorted(maps.Keys(sound)) {
		var changes record.Batch
		changes.Put([]byte(key), []byte(sound[key]))
		f.Add([]byte(changes))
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
		report := s.check(t)
		if report.Records != uint64(len(s)) || maps.Equal(s, sound) && report.Problems > 0 || report.Inodes == 0 && report.Problems == 0 {
			t.Errorf("%d records: %+v", len(s), report)
		}
	})
}
