package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/variant/pagelog/store"
	"ledgerline/meta"
)

// graveyard is a machine with a file of many links, whose first backlink is sought while they are removed in order.
type graveyard struct {
	*testing.T
	*machine
	rounds uint64
	// stalled, until it is closed, keeps the store from rewriting pages.
	stalled chan struct{}
}

const (
	manyLinks  = 3000
	linkedFile = 2
	// passedPerCall is what a scan may pass beside the keys that no scan has passed yet.
	passedPerCall = 2
)

// stalledDisk makes no segment for a while.
type stalledDisk struct {
	store.Disk
	stalled chan struct{}
}

func (d stalledDisk) Create(name string) (store.Appender, error) {
	if strings.HasSuffix(name, ".pages") {
		<-d.stalled
	}
	return d.Disk.Create(name)
}

func linkName(i int) string { return fmt.Sprintf("%05d", i) }

func newGraveyard(t *testing.T) *graveyard {
	g := &graveyard{T: t, stalled: make(chan struct{})}
	dir := t.TempDir()
	disk, err := store.Open(store.Options{Disk: stalledDisk{store.Folder(dir, background.Alone()), g.stalled}, Reader: pagecache.New(dir), MemoryBytes: 64 << 20})
	g.must(err)
	resident, err := LoadResident(disk, 64<<20)
	g.must(err)
	g.start(disk, resident)
	t.Cleanup(func() {
		g.Stop()
		close(g.stalled)
		g.must(disk.Close())
	})
	return g
}

func (g *graveyard) must(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func (g *graveyard) start(disk *store.Store, resident *Resident) {
	started, err := Start(disk, resident, 0, 0)
	g.must(err)
	g.machine = started.(*machine)
}

// round gives its changes to the store, if it is told to, and never to the machine's Stored.
func (g *graveyard) round(stores bool, requests []meta.Request) {
	g.rounds++
	round := &variant.Round{Number: g.rounds, Rules: meta.NewestRules}
	for _, request := range requests {
		round.Writes = append(round.Writes, meta.Call{Request: request})
	}
	var results variant.Results
	view, err := g.Apply(round, nil, 0, &results)
	g.must(err)
	view.Release()
	if stores {
		g.must(g.disk.Apply(g.rounds, results.Changes.Sorted()))
	}
}

// linksAndUnlinks leave only the last link, and have some requests after each Unlink.
func linksAndUnlinks(between ...meta.Request) (links, unlinks []meta.Request) {
	links = []meta.Request{{Op: meta.OpCreate, Path: "last"}}
	for i := range manyLinks {
		links = append(links, meta.Request{Op: meta.OpLink, Path: "last", ToPath: linkName(i)})
		unlinks = append(append(unlinks, meta.Request{Op: meta.OpUnlink, Path: linkName(i)}), between...)
	}
	return links, unlinks
}

func TestTheSerialStagePassesItsOwnDeletionsOnce(t *testing.T) {
	g := newGraveyard(t)
	links, unlinks := linksAndUnlinks(meta.Request{Op: meta.OpSetAttr, At: linkedFile, Set: meta.SetMtimeNow})
	g.round(false, links)
	g.round(false, unlinks)
	if g.writer.passed > manyLinks*(1+passedPerCall) {
		t.Fatalf("%d calls passed %d deleted keys", manyLinks, g.writer.passed)
	}
}

// The links are a queue: each call by number makes one at the far end.
func TestLinkingByNumberPassesEachDeletionOnce(t *testing.T) {
	for _, perRound := range []int{1, 100} {
		g := newGraveyard(t)
		links, _ := linksAndUnlinks()
		g.round(false, links)
		var plan, view reader
		g.equip(&plan)
		g.equip(&view)
		for first := 0; first < manyLinks; first += perRound {
			var requests []meta.Request
			for i := first; i < first+perRound; i++ {
				requests = append(requests, meta.Request{Op: meta.OpUnlink, Path: linkName(i)})
				requests = append(requests, meta.Request{Op: meta.OpLink, At: linkedFile, ToPath: linkName(manyLinks + i)})
			}
			g.round(false, requests)
			plan.moment, view.moment = moment{version: newest}, g.writer.moment
			for _, r := range slices.Repeat([]*reader{&plan, &view}, perRound) {
				var f found
				r.findNumbered(&f, linkedFile, place{})
				if f.place.name != linkName(first+perRound) {
					t.Fatalf("after %d removals the file is at %v", first+perRound, f.place)
				}
			}
		}
		if max(g.writer.passed, plan.passed, view.passed) > manyLinks*passedPerCall {
			t.Errorf("%d a round: the serial stage passed %d keys, plans %d and views %d", perRound, g.writer.passed, plan.passed, view.passed)
		}
	}
}

func TestCountingAReachPassesDeletionsOnce(t *testing.T) {
	const parents, deletedInEach, calls = 30, 100, 50
	g := newGraveyard(t)
	links := []meta.Request{{Op: meta.OpCreate, Path: "last"}}
	var unlinks []meta.Request
	for parent := range parents {
		links = append(links, meta.Request{Op: meta.OpMkdir, Path: linkName(parent)})
		for i := range deletedInEach + 1 {
			links = append(links, meta.Request{Op: meta.OpLink, Path: "last", ToPath: linkName(parent) + "/" + linkName(i)})
			if i < deletedInEach {
				unlinks = append(unlinks, meta.Request{Op: meta.OpUnlink, Path: linkName(parent) + "/" + linkName(i)})
			}
		}
	}
	g.round(false, links)
	g.round(false, unlinks)
	for range calls {
		counted := g.writer.countReach(linkedFile, meta.MaxSpread)
		if len(counted.ways()) != 1+parents {
			t.Fatalf("counted %d parents", len(counted.ways()))
		}
		g.round(false, []meta.Request{{Op: meta.OpSetAttr, Path: "last", Set: meta.SetMtimeNow}})
	}
	if g.writer.passed > len(unlinks)+calls*passedPerCall {
		t.Fatalf("%d counts passed %d keys, of %d deleted ones", calls, g.writer.passed, len(unlinks))
	}
}

func TestPlansAndViewsPassDeletionsOnce(t *testing.T) {
	const calls = 50
	for _, restarts := range []bool{false, true} {
		g := newGraveyard(t)
		links, unlinks := linksAndUnlinks()
		g.round(restarts, links)
		g.round(restarts, unlinks)
		if restarts { // so that only the store has the deletions
			g.Stop()
			g.start(g.disk, g.resident)
			g.round(false, nil)
		}
		for _, at := range []moment{{version: newest}, g.writer.moment} {
			r := new(reader)
			g.equip(r)
			r.moment = at
			for range calls {
				var f found
				r.findNumbered(&f, linkedFile, place{})
				if f.place.name != "last" {
					t.Fatalf("found the file at %v", f.place)
				}
			}
			if r.passed < manyLinks || r.passed > manyLinks+calls*passedPerCall {
				t.Errorf("restarts %v, version %d: %d calls passed %d keys, of %d deleted ones", restarts, at.version, calls, r.passed, manyLinks)
			}
		}
	}
}

func TestAGapHidesNoKeyThatItsRoundPutsBack(t *testing.T) {
	g := newGraveyard(t)
	links, unlinks := linksAndUnlinks()
	g.round(false, links)
	back := linkName(manyLinks / 2)
	g.round(false, append(unlinks, meta.Request{Op: meta.OpSetAttr, At: linkedFile}, meta.Request{Op: meta.OpLink, Path: "last", ToPath: back}))
	var f found
	g.borrowReader(g.writer.moment).findNumbered(&f, linkedFile, place{})
	if f.place.name != back {
		t.Fatalf("the first backlink is %v, want %s", f.place, back)
	}
}
