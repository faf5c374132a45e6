package backup

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/lab/frozen"
	"ledgerline/meta"
)

func nodesOf(s state) map[uint64]node {
	nodes := map[uint64]node{}
	for key, value := range s {
		if (key[0] == directoryTable || key[0] == entryTable || key[0] == sharedTable) && !isStub([]byte(value)) {
			n := decodeNode([]byte(value))
			nodes[n.Inode] = n
		}
	}
	return nodes
}

func TestAnImportKeepsTheRootsRetention(t *testing.T) {
	s := soundState()
	s.alter(meta.Root, func(n *node) { n.Holds, n.RetainMode, n.RetainUntil = []string{"h"}, meta.Compliance, math.MaxInt64 })
	_, restored := importOf(t, testJob(t), []state{s})
	if root := nodesOf(restored[0])[meta.Root]; root.RetainMode != meta.Compliance || root.anchor != (anchor{}) {
		t.Errorf("the root is %+v", root)
	}
}

// Directory i is in directory i-1, down to beyond reach. Directory 5 has a twig beside that trunk.
func TestAnImportAnchorsTheWaysOfOlderLocks(t *testing.T) {
	const last, twig, file = meta.MaxSteps + 1, meta.MaxSteps + 2, meta.MaxSteps + 3
	until := time.Now().Add(time.Hour)
	second := uint64(until.Unix()) + 1
	s := state{"g": numbers(file+10, 0, 0, 0, 0, 0, 0), keyOf(accountTable, meta.Root, ""): numbers(0, 0, 0, 0)}
	directories := map[uint64]*node{}
	for i := uint64(meta.Root); i <= twig; i++ {
		n := newNode(i, meta.TypeDirectory)
		n.Size = oneIf(i < last) + oneIf(i == 5)
		n.subdirectories = n.Size
		directories[i] = &n
	}
	locked := func(inode uint64, mode meta.RetainMode, holds ...string) node {
		n := newNode(inode, meta.TypeFile)
		n.RetainMode, n.RetainUntil, n.Holds = mode, until.UnixNano(), holds
		return n
	}
	put := func(directory uint64, n node) {
		s.put(directory, "f", n)
		directories[directory].Size++
	}
	put(meta.Root, locked(file, meta.Governance, "at the top"))
	put(last-1, locked(file+1, meta.Governance, "just within reach"))
	tooDeep := locked(file+2, meta.Compliance, "too deep")
	tooDeep.RetainUntil += int64(time.Hour) // so that its second would show
	put(last, tooDeep)
	linked := locked(file+3, meta.Compliance, "linked")
	linked.links = 3
	s[keyOf(sharedTable, linked.Inode, "")] = string(linked.encode())
	for _, directory := range []uint64{9, last, twig} {
		s[keyOf(entryTable, directory, "link")] = numbers(0, linked.Inode)
		s[pairKey(backlinkTable, linked.Inode, directory, "link")] = ""
		directories[directory].Size++
	}
	directories[twig].Holds = []string{"a directory"}
	s[keyOf(directoryTable, 0, "")] = string(directories[meta.Root].encode())
	s.put(5, "twig", *directories[twig])
	for i := uint64(2); i <= last; i++ {
		s.put(i-1, "d", *directories[i])
	}

	// The second import finds all of it done.
	for range 2 {
		reports, restored := importOf(t, testJob(t), []state{s})
		s = restored[0]
		if problems := append(reports[0].Listed, s.check(t).Listed...); len(problems) > 0 {
			t.Fatal(strings.Join(problems, "\n"))
		}
		nodes := nodesOf(s)
		for i := uint64(meta.Root); i <= twig; i++ {
			ofLinks := oneIf(i <= 9) + oneIf(i > last-meta.MaxSteps && i <= last) + oneIf(i <= 5 || i == twig)
			want := claim{
				governanceSecond: second * oneIf(i > meta.Root && i < last),
				complianceSecond: second * oneIf(i > meta.Root && i <= 9 || i > last-meta.MaxSteps && i <= last || i == twig),
				pins:             oneIf(i == meta.Root) + oneIf(i <= 5) + oneIf(i < last) + ofLinks,
			}
			n := nodes[i]
			if got := (claim{n.anchor.governanceSecond, n.anchor.complianceSecond, n.pins}); got != want {
				t.Fatalf("directory %d has %+v; want %+v", i, got, want)
			}
		}
	}
}

// randomLocks has names that begin with each other. Two such cells share some at the top, which an import then changes.
func randomLocks(random *rand.Rand, until time.Time) (s state, want map[uint64]claim) {
	const count = 60
	s = state{"g": numbers(count+10, 0, 0, 0, 0, 0, 0), keyOf(accountTable, meta.Root, ""): numbers(0, 0, 0, 0)}
	want = map[uint64]claim{}
	root := newNode(meta.Root, meta.TypeDirectory)
	nodes := map[uint64]*node{meta.Root: &root}
	places := map[uint64][]meta.Place{}
	directories := []uint64{meta.Root}
	for inode := uint64(2); inode <= count; inode++ {
		n := newNode(inode, []meta.Type{meta.TypeFile, meta.TypeDirectory}[random.IntN(2)])
		links := 1
		if !n.isDirectory() {
			links += random.IntN(3)
		}
		for range links {
			above := nodes[directories[random.IntN(len(directories))]]
			above.Size++
			above.subdirectories += oneIf(n.isDirectory())
			places[inode] = append(places[inode], meta.Place{Directory: above.Inode, Name: strings.Repeat("n", int(above.Size))})
		}
		if n.isDirectory() {
			directories = append(directories, inode)
		}
		if random.IntN(4) == 0 {
			n.Holds = []string{"case"}
		}
		if n.RetainMode = meta.RetainMode(random.IntN(3)); n.RetainMode != 0 {
			n.RetainUntil = until.Add(time.Duration(inode) * time.Second).UnixNano()
		}
		nodes[inode] = &n
	}
	s[keyOf(directoryTable, 0, "")] = string(root.encode())
	for inode, all := range places {
		n := *nodes[inode]
		slices.SortFunc(all, func(a, b meta.Place) int { return cmp.Compare(a.Directory, b.Directory) })
		second := uint64(n.RetainUntil)/uint64(time.Second) + 1
		for i, p := range all {
			isNew := i == 0 || all[i-1].Directory != p.Directory
			c := claim{second * oneIf(n.RetainMode == meta.Governance), second * oneIf(n.RetainMode == meta.Compliance), oneIf(isNew && n.Holds != nil)}
			for dir := p.Directory; dir != meta.Root; dir = places[dir][0].Directory {
				want[dir] = want[dir].plus(c)
			}
			want[meta.Root] = want[meta.Root].plus(claim{pins: c.pins})
			if len(all) == 1 {
				s.put(p.Directory, p.Name, n)
				continue
			}
			n.links = uint64(len(all))
			s[keyOf(sharedTable, inode, "")] = string(n.encode())
			s[keyOf(entryTable, p.Directory, p.Name)] = numbers(0, inode)
			s[pairKey(backlinkTable, inode, p.Directory, p.Name)] = ""
		}
	}
	return s, want
}

func TestAnImportAnchorsRandomTreesOfTwoCells(t *testing.T) {
	until := time.Now().Add(time.Hour)
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		first, wantFirst := randomLocks(random, until)
		second, wantSecond := randomLocks(random, until)
		_, restored := importOf(t, testJob(t), []state{first, second})
		for cell, want := range []map[uint64]claim{wantFirst, wantSecond} {
			if problems := restored[cell].check(t).Listed; len(problems) > 0 {
				t.Fatalf("seed %d, cell %d: %s", seed, cell, strings.Join(problems, "\n"))
			}
			for inode, n := range nodesOf(restored[cell]) {
				if got := (claim{n.anchor.governanceSecond, n.anchor.complianceSecond, n.pins}); got != want[inode] {
					t.Fatalf("seed %d, cell %d: inode %d has %+v; want %+v", seed, cell, inode, got, want[inode])
				}
			}
		}
	}
}

func TestAnImportAnchorsARetainedLinkThatLiesTooDeep(t *testing.T) {
	const lower, half = 2, meta.MaxSteps/2 + 2
	s := stateOfRecords(frozen.Records(t, "deep-retained-link"))
	_, restored := importOf(t, testJob(t), []state{s})
	if nodesOf(restored[0])[lower].anchor.complianceSecond == 0 {
		t.Error("the link can be moved within reach, where its path is unprotected")
	}
	anchored := 0
	for _, n := range nodesOf(restored[0]) {
		if n.anchor.complianceSecond != 0 {
			anchored++
		}
	}
	if anchored != meta.MaxSteps {
		t.Errorf("%d directories are anchored, and not just the link's near way", anchored)
	}
}
