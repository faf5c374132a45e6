package backup

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

func testJob(t *testing.T) Job {
	return Job{Scratch: spill.Scratch{Dir: t.TempDir(), RunBytes: 1 << 10}, BytesPerSecond: 1 << 30, Progress: func(Progress) {}}
}

// state is a cell's records.
type state map[string]string

func numbers(values ...uint64) string { return string(encoder{}.uint(values...)) }

func keyOf(table byte, number uint64, name string) string {
	return string(numberedKey(table, number)) + name
}

// pairKey is a key of two numbers, and then a name.
func pairKey(table byte, first, second uint64, name string) string {
	return string(numberedKey(table, first).be64(second)) + name
}

func newNode(inode uint64, kind meta.Type) node {
	return node{Attr: meta.Attr{Inode: inode, Version: inode, Type: kind, Mode: 0o755}}
}

// put adds a node at a place with its parent record or backlink, and counts it in no directory.
func (s state) put(directory uint64, name string, n node) {
	if n.isDirectory() {
		s[keyOf(directoryTable, directory, name)] = string(n.encode())
		s[keyOf(parentTable, n.Inode, "")] = numbers(directory) + name
		return
	}
	s[keyOf(entryTable, directory, name)] = string(n.encode())
	s[pairKey(backlinkTable, n.Inode, directory, name)] = ""
}

func (s state) alter(inode uint64, change func(*node)) {
	for key, value := range s {
		n := decodeNode([]byte(value))
		if strings.Contains("deno", key[:1]) && !isStub([]byte(value)) && n.Inode == inode {
			change(&n)
			s[key] = string(n.encode())
		}
	}
}

// The numbers of soundState. The chain's directories are those from 2 to deepest.
const (
	deepest = 300 + iota
	shared
	symlink
	short
	vault
	deposit
	orphan
	session
	feed
	spare
	base

	leaseMillis = 1000
)

// soundState has a record of every kind. The deepest of a chain of directories holds a symlink, a
// file with two names and one with a short backlink. The root also holds a vault with a deposit.
func soundState() state {
	s := state{"g": numbers(base, 0, 0, 0, 0, 0, 0), keyOf(accountTable, meta.Root, ""): numbers(0, 0, 0, 0), "uname": numbers(2)}
	n := newNode(meta.Root, meta.TypeDirectory)
	n.Size, n.subdirectories, n.pins = 2, 2, 1
	s[keyOf(directoryTable, 0, "")] = string(n.encode())
	for number := uint64(2); number <= deepest; number++ {
		n = newNode(number, meta.TypeDirectory)
		n.Size, n.subdirectories = 1, 1
		s.put(number-1, "d", n)
	}
	s.alter(deepest, func(n *node) { n.Size, n.subdirectories = 4, 0 })

	n = newNode(shared, meta.TypeFile)
	n.links, n.largeCount, n.largeBytes = 2, 1, 6
	s[keyOf(sharedTable, shared, "")] = string(n.encode())
	s[keyOf(xattrTable, shared, "note")] = numbers(2)
	s[keyOf(valueTable, shared, "note")] = "ab"
	for _, name := range []string{"a", "b"} {
		s[keyOf(entryTable, deepest, name)] = numbers(0, shared)
		s[pairKey(backlinkTable, shared, deepest, name)] = ""
	}
	n = newNode(symlink, meta.TypeSymlink)
	n.Size, n.Text = 1, "a"
	s.put(deepest, "l", n)
	n = newNode(short, meta.TypeFile)
	n.prefix = 2
	s[keyOf(entryTable, deepest, "short")] = string(n.encode())
	s[pairKey(backlinkTable, short, deepest, "sh/")] = ""

	n = newNode(vault, meta.TypeDirectory)
	n.Size, n.isVault = 1, true
	s.put(meta.Root, "vault", n)
	n = newNode(deposit, meta.TypeFile)
	n.member, n.sinceMillis = true, leaseMillis
	s.put(vault, "f", n)

	n = newNode(orphan, meta.TypeFile)
	n.account = meta.Root
	s[keyOf(orphanTable, orphan, "")] = string(n.encode())
	s[keyOf(sessionTable, session, "")] = numbers(0, 0, 0, 0)
	s[pairKey(handleTable, session, 1, "")] = numbers(orphan, 1, 0)
	s[pairKey(handleTable, session, 2, "")] = numbers(deposit, 6, vault) + "f"

	body := numbers(5, 0, 0, 0, shared, 16, 0, 0, 0, 0)
	s[keyOf(watchTable, 2, "\x00")] = numbers(feed, 4*feed, 4*feed+1, 0, 0, 0, 0)
	s[pairKey(eventTable, feed, 4*feed, "")] = body + numbers(deepest) + "a"
	s[keyOf(jobTable, shared, "")] = numbers(0, 0, 0, deepest, 0) + body
	return s
}

func (s state) check(t *testing.T) Report {
	tree := testJob(t).newTree(format.Cell{Name: "cell-0", LeaseMillis: leaseMillis})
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
	r := soundState().check(t)
	if r.Problems > 0 || r.Inodes != orphan || r.Directories != deepest+1 {
		t.Fatalf("%+v", r)
	}
	first := Inode{Inode: meta.MaxSteps + 1, Path: strings.Repeat("/d", meta.MaxSteps)}
	if r.Deep.Count != deepest-meta.MaxSteps || r.Deep.Listed[0] != first {
		t.Errorf("the deep directories: %+v", r.Deep)
	}
}

func TestAFeedMayHaveOlderStretchesInOrder(t *testing.T) {
	for stretches, sound := range map[string]bool{"": true, numbers(7, 1, 7, 2, 0, 0): true, numbers(7, 1, 8, 2): false, numbers(7): false} {
		s := soundState()
		s[keyOf(watchTable, 2, "\x00")] += numbers(1, 9, 0, 9, 0) + stretches
		if r := s.check(t); (r.Problems == 0) != sound {
			t.Errorf("with %x: %v", stretches, r.Listed)
		}
	}
}

func TestEachDamageIsFound(t *testing.T) {
	altered := func(inode uint64, change func(*node)) func(state) { return func(s state) { s.alter(inode, change) } }
	without := func(key string) func(state) { return func(s state) { delete(s, key) } }
	with := func(key, value string) func(state) { return func(s state) { s[key] = value } }
	for want, damage := range map[string]func(state){
		"301 has 1 stubs":                without(keyOf(entryTable, deepest, "a")),
		"301 has 2 places, and 1":        without(pairKey(backlinkTable, shared, deepest, "a")),
		"inode 5 has 1 places":           with(keyOf(parentTable, 5, ""), numbers(3)+"d"),
		"inode 6 has 1 places":           with(keyOf(parentTable, 6, ""), numbers(5)+"e"),
		"303 has 1 places":               altered(short, func(n *node) { n.prefix = 3 }),
		"but a size of 9":                altered(5, func(n *node) { n.Size = 9 }),
		"1 subdirectories, but says 2":   altered(5, func(n *node) { n.subdirectories = 2 }),
		"vaults beneath it, but says 0":  altered(meta.Root, func(n *node) { n.pins = 0 }),
		"300 has 1 holds or vaults":      altered(shared, func(n *node) { n.Holds, n.anchor.pinned = []string{"h"}, pinned{deepest, deepest} }),
		"301 pins directory 309":         altered(shared, func(n *node) { n.Holds, n.anchor.pinned = []string{"h"}, pinned{spare, spare} }),
		"but has an anchor":              altered(deposit, func(n *node) { n.anchor.draft = 1 }),
		"302 is anchored":                altered(symlink, func(n *node) { n.anchor.complianceSecond = 1 }),
		"303 is a draft":                 altered(short, func(n *node) { n.anchor.draft = 1 }),
		"symlink 302":                    altered(symlink, func(n *node) { n.Size = 2 }),
		"302 does not belong in":         altered(symlink, func(n *node) { n.account = 1 }),
		"has 0 large xattrs":             without(keyOf(xattrTable, shared, "note")),
		"do not match their values":      with(keyOf(valueTable, shared, "note"), "abc"),
		"unfit large xattr":              altered(shared, func(n *node) { n.SmallXattrs = []meta.Xattr{{Name: "note"}} }),
		"309 does not exist":             with(keyOf(xattrTable, spare, "note"), numbers(0)),
		"301 does not exist":             without(keyOf(sharedTable, shared, "")),
		"306 is an orphan, but is not":   without(pairKey(handleTable, session, 1, "")),
		"session 307 does not exist":     without(keyOf(sessionTable, session, "")),
		"a handle with the access 2":     with(pairKey(handleTable, session, 2, ""), numbers(deposit, 2, vault)+"f"),
		"a handle that lacks its place":  with(pairKey(handleTable, session, 3, ""), numbers(short, 1, 0)),
		"0 say that they are in a vault": altered(deposit, func(n *node) { n.member = false }),
		"locked, but is not fixed":       altered(deposit, func(n *node) { n.Holds = []string{"h"} }),
		"or has a default":               altered(deposit, func(n *node) { n.DefaultPeriod = 1 }),
		"at lease time 1001":             altered(deposit, func(n *node) { n.sinceMillis++ }),
		"302 has entries":                func(s state) { s.put(symlink, "x", newNode(spare, meta.TypeFile)) },
		"inode 7 has two nodes":          func(s state) { s.put(3, "again", newNode(7, meta.TypeDirectory)) },
		`two entries called "d"`:         func(s state) { s.put(3, "d", newNode(spare, meta.TypeFile)) },
		"inode 1 has two nodes":          func(s state) { s.put(3, "up", newNode(meta.Root, meta.TypeDirectory)) },
		`a/b" is malformed`:              func(s state) { s.put(3, "a/b", newNode(spare, meta.TypeFile)) },
		`\x04d" is malformed`:            with(keyOf(directoryTable, 4, "d"), "\x02"),
		`3" is malformed`:                with(keyOf(sessionTable, session, ""), numbers(0, 10, 10, 0)),
		"the root is missing":            without(keyOf(directoryTable, 0, "")),
		"the root has no account":        without(keyOf(accountTable, meta.Root, "")),
		"3 has an account":               with(keyOf(accountTable, 3, ""), numbers(0, 0, 0, 0)),
		"the globals are missing":        without("g"),
		"the base is only 308":           with("g", numbers(feed, 0, 0, 0, 0, 0, 0)),
		"holds 0 events":                 without(pairKey(eventTable, feed, 4*feed, "")),
		"feed 308 holds 1 events":        without(keyOf(watchTable, 2, "\x00")),
		"302 has a feed":                 with(keyOf(watchTable, symlink, "\x00"), numbers(spare, 0, 0, 0, 0, 0, 0)),
		"302 has a job":                  func(s state) { s[keyOf(jobTable, symlink, "")] = s[keyOf(jobTable, shared, "")] },
	} {
		s := soundState()
		damage(s)
		found := strings.Join(s.check(t).Listed, "\n")
		if !strings.Contains(found, want) {
			t.Errorf("want a problem with %q; found:\n%s", want, found)
		}
	}
}

// The lower part of the chain becomes a ring, with every count and parent right.
func TestCycleIsFoundThatNoCountShows(t *testing.T) {
	for _, top := range []uint64{2, 45, deepest} {
		s := soundState()
		moved := decodeNode([]byte(s[keyOf(directoryTable, top-1, "d")]))
		delete(s, keyOf(directoryTable, top-1, "d"))
		s.put(deepest, "d", moved)
		s.alter(top-1, func(n *node) { n.Size, n.subdirectories = n.Size-1, n.subdirectories-1 })
		s.alter(deepest, func(n *node) { n.Size, n.subdirectories = 5, 1 })
		r := s.check(t)
		if r.Problems != deepest-top+1 || !strings.Contains(r.Listed[0], "cycle") {
			t.Errorf("a ring from %d: %+v", top, r)
		}
	}
}
