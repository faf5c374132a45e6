package backup

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

func testJob(t *testing.T) Job {
	return Job{Scratch: spill.Scratch{Dir: t.TempDir(), RunBytes: 1 << 10}, BytesPerSecond: 1 << 30, Progress: func(Progress) {}}
}

// state is a cell's records.
type state map[string]string

func numbers(values ...uint64) (encoded string) {
	for _, v := range values {
		encoded += string(binary.AppendUvarint(nil, v))
	}
	return encoded
}

func keyOf(table byte, number uint64, name string) string {
	return string(numberedKey(table, number)) + name
}

func (s state) inode(a meta.Attr) {
	const hasText, hasXattrs = 0x04, 0x10
	s[keyOf(inodeTable, a.Inode, "")] = numbers(uint64(a.Type), 0o755, 0, 0, a.Nlink, a.Size, a.Parent, 0, 0, 0, 0, hasText|hasXattrs, uint64(len(a.Text))) +
		a.Text + numbers(uint64(a.Xattrs))
}

func (s state) entry(directory uint64, name string, inode uint64, kind meta.Type) {
	s[keyOf(entryTable, directory, name)] = numbers(inode, uint64(kind))
}

func (s state) alter(inode uint64, change func(*meta.Attr)) {
	var a meta.Attr
	a.Decode(inode, s[keyOf(inodeTable, inode, "")])
	change(&a)
	s.inode(a)
}

const (
	deepest           = 300
	file, link, spare = deepest + 1, deepest + 2, deepest + 3
)

// soundState is a chain of directories. The deepest holds a symlink and a file with two names.
func soundState() state {
	s := state{"g": numbers(spare, 0, 0, 1, 1), keyOf(xattrTable, file, "note"): ""}
	for n := uint64(meta.Root); n < deepest; n++ {
		s.inode(meta.Attr{Inode: n, Type: meta.TypeDirectory, Nlink: 3, Size: 1, Parent: max(n-1, meta.Root), Text: "d"})
		s.entry(n, "d", n+1, meta.TypeDirectory)
	}
	s.inode(meta.Attr{Inode: deepest, Type: meta.TypeDirectory, Nlink: 2, Size: 3, Parent: deepest - 1, Text: "d"})
	s.inode(meta.Attr{Inode: file, Type: meta.TypeFile, Nlink: 2, Parent: spare, Xattrs: 1})
	s.inode(meta.Attr{Inode: link, Type: meta.TypeSymlink, Nlink: 1, Size: 1, Text: "a"})
	s.entry(deepest, "a", file, meta.TypeFile)
	s.entry(deepest, "b", file, meta.TypeFile)
	s[keyOf(xattrTable, file, meta.ParentsXattr)] = numbers(deepest)
	s.entry(deepest, "l", link, meta.TypeSymlink)
	return s
}

func (s state) check(t *testing.T) Report {
	tree := testJob(t).newTree("cell-0", 1)
	tree.live = true
	defer tree.close()
	for _, key := range slices.Sorted(maps.Keys(s)) {
		tree.add([]byte(key), []byte(s[key]))
	}
	report, err := tree.check(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestSoundTreePasses(t *testing.T) {
	s := soundState()
	s.inode(meta.Attr{Inode: spare, Type: meta.TypeDirectory, Parent: spare + 9})
	s[keyOf(handleTable, 5, "12345678")] = numbers(spare, 1)
	if r := s.check(t); r.Problems > 0 || r.Inodes != spare || r.Directories != deepest+1 {
		t.Errorf("%+v", r)
	}
}

func TestEachDamageIsFound(t *testing.T) {
	for want, damage := range map[string]func(state){
		"301 has 1 names":        func(s state) { delete(s, keyOf(entryTable, deepest, "a")) },
		"but a size of 9":        func(s state) { s.alter(5, func(a *meta.Attr) { a.Size = 9 }) },
		"link count of 2":        func(s state) { s.alter(5, func(a *meta.Attr) { a.Nlink = 2 }) },
		"in directory 3":         func(s state) { s.alter(5, func(a *meta.Attr) { a.Parent = 3 }) },
		`it is "e"`:              func(s state) { s.alter(5, func(a *meta.Attr) { a.Text = "e" }) },
		"symlink 302":            func(s state) { s.alter(link, func(a *meta.Attr) { a.Size = 2 }) },
		"has 0 xattrs":           func(s state) { delete(s, keyOf(xattrTable, file, "note")) },
		"303 does not exist":     func(s state) { s[keyOf(xattrTable, spare, "note")] = "" },
		"which does not exist":   func(s state) { delete(s, keyOf(inodeTable, link, "")) },
		"has type 4":             func(s state) { s.entry(deepest, "a", file, meta.TypeFIFO) },
		"303 is an orphan":       func(s state) { s.inode(meta.Attr{Inode: spare, Type: meta.TypeFile}) },
		"is no directory":        func(s state) { s.entry(file, "x", link, meta.TypeSymlink) },
		"directory 7 has 2 nam":  func(s state) { s.entry(3, "again", 7, meta.TypeDirectory) },
		"the root is inside":     func(s state) { s.entry(3, "up", meta.Root, meta.TypeDirectory) },
		"the root is missing":    func(s state) { delete(s, keyOf(inodeTable, meta.Root, "")) },
		"counter is only 301":    func(s state) { s["g"] = numbers(file, 0, 0, 1, 1) },
		"globals say 1":          func(s state) { s["g"] = numbers(spare, 0, 1, 1, 1) },
		"holds 0 events":         func(s state) { s["g"] = numbers(spare, 0, 0, 1, 2) },
		"inode 5 is malformed":   func(s state) { s[keyOf(inodeTable, 5, "")] = "\x02" },
		"no link to it: [303 7]": func(s state) { s[keyOf(xattrTable, file, meta.ParentsXattr)] = numbers(deepest, 7) },
		"302 has a parents":      func(s state) { s[keyOf(xattrTable, link, meta.ParentsXattr)] = numbers(deepest) },
		"303 has a parents":      func(s state) { s[keyOf(xattrTable, spare, meta.ParentsXattr)] = numbers(deepest) },
		"does not belong":        func(s state) { s.entry(3, "a/b", file, meta.TypeFile) },
	} {
		s := soundState()
		damage(s)
		if found := strings.Join(s.check(t).Listed, "\n"); !strings.Contains(found, want) {
			t.Errorf("want a problem with %q; found:\n%s", want, found)
		}
	}
}

// The lower part of the chain becomes a ring, with every count and parent right.
func TestCycleIsFoundThatNoCountShows(t *testing.T) {
	for _, top := range []uint64{2, 45, deepest} {
		s := soundState()
		delete(s, keyOf(entryTable, top-1, "d"))
		s.entry(deepest, "d", top, meta.TypeDirectory)
		s.alter(top-1, func(a *meta.Attr) { a.Size, a.Nlink = 0, 2 })
		s.alter(deepest, func(a *meta.Attr) { a.Size, a.Nlink = 4, 3 })
		s.alter(top, func(a *meta.Attr) { a.Parent = deepest })
		if r := s.check(t); r.Problems != deepest-top+1 || !strings.Contains(r.Listed[0], "cycle") {
			t.Errorf("a ring from %d: %+v", top, r)
		}
	}
}
