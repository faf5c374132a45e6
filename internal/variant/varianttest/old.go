package varianttest

import (
	_ "embed"
	"maps"
	"slices"
	"testing"

	"ledgerline/meta"
)

// oldRecords hold what only rules 4 to 7 could make, and cells still have (§16). The models of
// releases 0.6.0 and 0.7.0 made them, by testdata/freeze*_test.go.txt. All is in two directories of the root.
//
//go:embed testdata/old-state.txt
var oldRecords string

const oldLeaseTime = 100

// oldState is what a generator knows of oldRecords.
type oldState struct {
	// groups has all the inodes, and then those with each trait of oldEncounters.
	groups [][]uint64
	// writer is the session in which the drafts are open. It has alice's uid, and leaves her shares alone.
	writer *client
	rounds int // that have been run since
}

func newOldRig(t testing.TB, variants ...Variant) *rig {
	return newLoadedRig(t, parseRecords(t, oldRecords), oldLeaseTime, variants...)
}

// learnOldState is for the generator of a rig that newOldRig made.
func (g *generator) learnOldState() {
	records := parseRecords(g.rig.t, oldRecords)
	g.deadlines.follow(records)
	g.old.writer = &client{caller: meta.Caller{Name: "olive", User: alice.User}, lastID: 100}
	var inodes []uint64
	for c := range records.All() {
		switch c.Key[0] {
		case 'p', 'q':
			inodes = append(inodes, numberOf(c.Key))
		case 'w':
			g.watched = append(g.watched, numberOf(c.Key))
		case 'h':
			g.old.writer.number = numberOf(c.Key)
			g.old.writer.handles = append(g.old.writer.handles, numberOf(c.Key[8:]))
		}
	}
	g.old.groups = [][]uint64{inodes}
	for _, trait := range slices.Sorted(maps.Keys(oldEncounters)) {
		lacksIt := func(inode uint64) bool {
			return !slices.Contains(g.rig.model.Traits(&meta.Call{Caller: root, Request: meta.Request{At: inode}}), trait)
		}
		g.old.groups = append(g.old.groups, slices.DeleteFunc(slices.Clone(inodes), lacksIt))
	}
}

// visitOldState is called in every round. It does most in the first, since the purge soon takes old jobs and chance clears the rest.
func (g *generator) visitOldState() {
	if g.old.writer == nil {
		return
	}
	g.old.rounds++
	for range 1 + 80/g.old.rounds {
		g.visitOldInode(pick(g, pick(g, g.old.groups...)...))
	}
	if g.oneIn(10) {
		g.as(carol, meta.Request{Op: meta.OpUsage, Flags: meta.WithDetails})
		g.as(root, meta.Request{Op: meta.OpTrash, Limit: 5})
	}
}

func (g *generator) visitOldInode(inode uint64) {
	way, _ := g.rig.model.Way(inode, g.IntN(100))
	if len(way) == 0 {
		return
	}
	at, name := way[len(way)-1].Directory, way[len(way)-1].Name
	other := g.place(&g.inodes, false)
	request := pick(g,
		meta.Request{Op: pick(g, meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink), At: inode, Path: g.name(), Type: meta.TypeFIFO, Value: "v"},
		meta.Request{Op: meta.OpLink, At: other.At, Path: other.Path, ToAt: inode, ToPath: g.freshName()},
		meta.Request{Op: meta.OpLink, At: inode, ToAt: g.anyDirectory(), ToPath: g.freshName()},
		meta.Request{Op: meta.OpRename, At: at, Path: name, ToAt: other.At, ToPath: other.Path, Flags: meta.Exchange},
		meta.Request{Op: meta.OpRename, At: other.At, Path: other.Path, ToAt: at, ToPath: name, Flags: meta.Exchange},
		meta.Request{Op: meta.OpRename, At: at, Path: name, ToAt: at, ToPath: g.freshName()},
		meta.Request{Op: meta.OpSetAttr, At: inode, Set: pick(g, meta.SetContent, meta.SetSize, meta.SetAtimeNow), Size: pick[uint64](g, 0, 1, 9)},
		meta.Request{Op: meta.OpSetAttr, At: inode, Set: pick(g, meta.SetContent, meta.SetMode), Mode: 0o777},
		meta.Request{Op: meta.OpPin, At: inode},
		meta.Request{Op: meta.OpRetain, At: inode, Flags: pick(g, 0, 0, meta.Default)},
		meta.Request{Op: pick(g, meta.OpHold, meta.OpHold, meta.OpUnhold), At: inode, Name: pick(g, "a", "b", "b")},
		meta.Request{Op: pick(g, meta.OpStat, meta.OpUsage, meta.OpMakeVault, meta.OpUnlink), At: at, Path: name, TTL: 100},
	)
	request.Flags |= pick(g, 0, 0, meta.Override)
	g.as(pick(g, root, root, super), request)
	if g.oneIn(8) {
		g.about(g.old.writer, at, name, 1)
	}
}
