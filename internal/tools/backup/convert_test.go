package backup

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/backup/format"
	"ledgerline/meta"
)

func (s state) oldInode(a meta.Attr) {
	const hasText, hasXattrs = 0x04, 0x10
	head := encoder{}.uint(uint64(a.Type), 0o755, 0, 0, a.Nlink, a.Size, a.Parent, 0, 0, 0, 0, hasText|hasXattrs)
	s[keyOf(oldInodeTable, a.Inode, "")] = string(head.bytes(a.Text).uint(uint64(a.Xattrs)))
}

func (s state) oldEntry(directory uint64, name string, inode uint64, kind meta.Type) {
	s[keyOf(oldEntryTable, directory, name)] = numbers(inode, uint64(kind))
}

var (
	oldDirectory = meta.Attr{Inode: 2, Type: meta.TypeDirectory, Nlink: 2, Size: 2, Parent: 1, Text: "d"}
	oldFile      = meta.Attr{Inode: 3, Type: meta.TypeFile, Nlink: 2, Parent: 2, Xattrs: 1}
)

// oldState is of the first specification: a directory that holds both names of a file.
func oldState() state {
	s := state{"g": numbers(4, 0, 0, 1, 1), keyOf(oldXattrTable, 3, "note"): "", keyOf(oldXattrTable, 3, oldParentsXattr): numbers(2)}
	s.oldInode(meta.Attr{Inode: 1, Type: meta.TypeDirectory, Nlink: 3, Size: 1, Parent: 1})
	s.oldInode(oldDirectory)
	s.oldInode(oldFile)
	s.oldEntry(1, "d", 2, meta.TypeDirectory)
	s.oldEntry(2, "a", 3, meta.TypeFile)
	s.oldEntry(2, "b", 3, meta.TypeFile)
	return s
}

func (s state) checkOld(t *testing.T) Report {
	var file bytes.Buffer
	w := format.NewWriter(&file)
	w.Begin(format.Cell{Name: "cell-0"})
	for _, key := range slices.Sorted(maps.Keys(s)) {
		w.Put([]byte(key), []byte(s[key]))
	}
	w.End()
	reports, _, err := testJob(t).CheckFile(t.Context(), io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len())))
	if err != nil {
		t.Fatal(err)
	}
	return reports[0]
}

// The backups that old programs really made are in test/testdata.
func TestConversionHidesNoDamage(t *testing.T) {
	r := oldState().checkOld(t)
	if r.Problems > 0 || r.Inodes != 3 || !r.Converted {
		t.Fatalf("a sound tree: %+v", r)
	}
	altered := func(a meta.Attr, change func(*meta.Attr)) func(state) {
		change(&a)
		return func(s state) { s.oldInode(a) }
	}
	for want, damage := range map[string]func(state){
		"3 has 1 names":           func(s state) { delete(s, keyOf(oldEntryTable, 2, "a")) },
		"but a size of 9":         altered(oldDirectory, func(a *meta.Attr) { a.Size = 9 }),
		"subdirectories, but say": altered(oldDirectory, func(a *meta.Attr) { a.Nlink = 3 }),
		"in directory 4":          altered(oldDirectory, func(a *meta.Attr) { a.Parent = 4 }),
		`it is "e"`:               altered(oldDirectory, func(a *meta.Attr) { a.Text = "e" }),
		"has 0 xattrs":            func(s state) { delete(s, keyOf(oldXattrTable, 3, "note")) },
		"4 does not exist":        func(s state) { s[keyOf(oldXattrTable, 4, "note")] = "" },
		"3 does not exist":        func(s state) { delete(s, keyOf(oldInodeTable, 3, "")) },
		"has type 4":              func(s state) { s.oldEntry(2, "a", 3, meta.TypeFIFO) },
		"4 is an orphan":          func(s state) { s.oldInode(meta.Attr{Inode: 4, Type: meta.TypeFile}) },
		"directory 2 has 2 names": func(s state) { s.oldEntry(1, "again", 2, meta.TypeDirectory) },
		"the root is inside":      func(s state) { s.oldEntry(2, "up", 1, meta.TypeDirectory) },
		"the root is missing":     func(s state) { delete(s, keyOf(oldInodeTable, 1, "")) },
		"the base is only 3":      func(s state) { s["g"] = numbers(2, 0, 0, 1, 1) },
		"inode 2 is malformed":    func(s state) { s[keyOf(oldInodeTable, 2, "")] = "\x02" },
		"does not belong":         func(s state) { s[keyOf(leaseTable, 4, "")] = "" },
	} {
		s := oldState()
		damage(s)
		found := strings.Join(s.checkOld(t).Listed, "\n")
		if !strings.Contains(found, want) {
			t.Errorf("want a problem with %q; found:\n%s", want, found)
		}
	}
}

const leaseTable = 'l'
