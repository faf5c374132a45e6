package rules

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/internal/variant/isam/store"
	"ledgerline/meta"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// countingReader counts the memory that is taken for pages.
type countingReader struct {
	variant.Reader
	blocks atomic.Int64
}

func (r *countingReader) Buffer(blocks int) []byte {
	r.blocks.Add(int64(blocks))
	return r.Reader.Buffer(blocks)
}

// rig is an engine whose store has no ranged table. So deletions stay, as they do while the rewriter is behind.
type rig struct {
	*Engine
	t         testing.TB
	dir       string
	reader    *countingReader
	round     uint64
	leaseTime uint64
	unstored  record.Batch
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, dir: t.TempDir()}
	r.open()
	t.Cleanup(func() { check(t, r.paged.Close()) })
	return r
}

const rigMemoryBytes = 256 << 20

func (r *rig) open() {
	tables := live.New()
	if r.Engine != nil {
		tables = r.live
	}
	r.reader = &countingReader{Reader: pagecache.New(r.dir)}
	paged, err := store.Open(variant.Options{Dir: r.dir, MemoryBytes: rigMemoryBytes, Reader: r.reader, Writer: background.Alone()}, store.Schema{})
	check(r.t, err)
	r.start(paged, tables)
}

func (r *rig) start(paged *store.Tables, tables *live.Tables) {
	var err error
	r.Engine, err = NewEngine(paged, tables, rigMemoryBytes)
	check(r.t, err)
}

func (r *rig) store() {
	check(r.t, r.paged.Append(r.round, r.unstored.Sorted()))
	r.unstored = nil
	r.Stored(r.round)
}

// writePages leaves no row in memory.
func (r *rig) writePages() {
	r.store()
	check(r.t, r.paged.Close())
	r.open()
}

func (r *rig) next(writes []meta.Call) *variant.Round {
	return &variant.Round{Number: r.round + 1, Rules: meta.NewestRules, LeaseTime: r.leaseTime, Writes: writes, Purge: writes == nil}
}

// apply takes nil for a purge, and returns the last reply.
func (r *rig) apply(writes []meta.Call) (reply meta.Reply) {
	var results variant.Results
	_, err := r.Execute(r.next(writes), nil, &results)
	check(r.t, err)
	r.round++
	r.unstored = append(r.unstored, results.Changes...)
	for i := range writes {
		reply = r.success(results.Reply(i))
	}
	return reply
}

func (r *rig) success(encoded []byte) (reply meta.Reply) {
	if meta.Code(encoded[0]) != meta.OK {
		r.t.Fatalf("a call was answered %v", meta.Code(encoded[0]))
	}
	check(r.t, reply.Decode(string(encoded)))
	return reply
}

func (r *rig) read(v *view, reads []meta.Call) {
	for i := range reads {
		encoded, err := v.Read(&reads[i], nil, 0, nil)
		check(r.t, err)
		r.success(encoded)
	}
}

func calls(count int, request func(i int) meta.Request) (made []meta.Call) {
	for i := range count {
		made = append(made, meta.Call{Caller: meta.Caller{Name: "root", Admin: true}, Request: request(i)})
	}
	return made
}

func repeated(count int, request meta.Request) []meta.Call {
	return calls(count, func(int) meta.Request { return request })
}

// expectOneWalk lets requests pass the dead rows once between them, and a few more each.
func (r *rig) expectOneWalk(dead, requests int) {
	r.t.Helper()
	const fewEach = 128
	passed := r.recent.Gaps.Passed.Load()
	r.t.Logf("%d requests passed %d deletions, of %d that there are", requests, passed, dead)
	if passed == 0 || passed > int64(dead+fewEach*requests) {
		r.t.Fail()
	}
}

func TestCallsByNumberShareOneWalkOverRemovedLinks(t *testing.T) {
	const links, requests = 4000, 200
	name := func(i int) string { return fmt.Sprintf("%05d", i) }
	unlinks := calls(links, func(i int) meta.Request { return meta.Request{Op: meta.OpUnlink, Path: name(i)} })
	// The link that stays is in a page, and the others are in memory.
	linked := func(t *testing.T) (r *rig, inode uint64) {
		r = newRig(t)
		inode = r.apply(repeated(1, meta.Request{Op: meta.OpCreate, Path: "last"})).Attr.Inode
		r.writePages()
		r.apply(calls(links, func(i int) meta.Request { return meta.Request{Op: meta.OpLink, Path: "last", ToPath: name(i)} }))
		return r, inode
	}
	t.Run("in the round that removes them", func(t *testing.T) {
		r, inode := linked(t)
		touch := repeated(1, meta.Request{Op: meta.OpSetAttr, At: inode, Set: meta.SetMtimeNow})[0]
		var writes []meta.Call
		for _, unlink := range unlinks {
			writes = append(writes, unlink, touch)
		}
		r.apply(writes)
		r.expectOneWalk(links, links)
	})
	t.Run("when a new link follows each removal", func(t *testing.T) {
		r, inode := linked(t)
		var writes []meta.Call
		for i, unlink := range unlinks {
			writes = append(writes, unlink, repeated(1, meta.Request{Op: meta.OpLink, At: inode, ToPath: name(links + i)})[0])
		}
		const perRound = 400
		for some := range slices.Chunk(writes, perRound) {
			r.apply(some)
			if r.round%4 == 0 {
				r.store()
			}
		}
		// Each link is found twice, by its plan and by the worker.
		r.expectOneWalk(links, 2*links)
	})
	t.Run("in a view that is not the latest", func(t *testing.T) {
		r, inode := linked(t)
		r.apply(unlinks)
		older := r.latest.Load()
		r.apply(nil)
		r.read(older, repeated(requests, meta.Request{Op: meta.OpStat, At: inode}))
		r.expectOneWalk(links, requests)
	})
	t.Run("in all the views at once", func(t *testing.T) {
		r, inode := linked(t)
		stat := repeated(1, meta.Request{Op: meta.OpStat, At: inode})
		var views []*view
		for some := range slices.Chunk(unlinks, links/variant.MaxViews+1) {
			r.apply(some)
			views = append(views, r.latest.Load())
			r.read(r.latest.Load(), stat)
		}
		for _, v := range slices.Repeat(views, 4) {
			r.read(v, stat)
		}
		r.expectOneWalk(links, 5*len(views))
	})
}

func TestLocksShareOneWalkOverTheRemovedLinksInAllParents(t *testing.T) {
	const parents, deadEach, locks = 200, 300, 5
	r := newRig(t)
	r.apply(repeated(1, meta.Request{Op: meta.OpCreate, Path: "file"}))
	r.apply(calls(parents, func(i int) meta.Request { return meta.Request{Op: meta.OpMkdir, Path: fmt.Sprint(i)} }))
	r.apply(calls(parents, func(i int) meta.Request {
		return meta.Request{Op: meta.OpLink, Path: "file", ToPath: fmt.Sprint(i, "/last")}
	}))
	dead := func(i int) string { return fmt.Sprint(i/deadEach, "/", i) }
	r.apply(calls(parents*deadEach, func(i int) meta.Request { return meta.Request{Op: meta.OpLink, Path: "file", ToPath: dead(i)} }))
	r.apply(calls(parents*deadEach, func(i int) meta.Request { return meta.Request{Op: meta.OpUnlink, Path: dead(i)} }))
	for range locks {
		for _, op := range []meta.Op{meta.OpHold, meta.OpUnhold} {
			reply := r.apply(repeated(1, meta.Request{Op: op, Path: "file", Name: "case", Flags: meta.Heavy}))
			if reply.More {
				t.Fatalf("%v did not reach all the parents", op)
			}
		}
	}
	r.expectOneWalk(parents*deadEach, 2*locks*parents)
}

func TestANewSeatsPurgesShareOneWalkOverDroppedTrashAndKeepNoPagesOfIt(t *testing.T) {
	const records, plans = 4000, 20
	r := newRig(t)
	r.apply(calls(records, func(i int) meta.Request {
		return meta.Request{Op: meta.OpSymlink, Path: fmt.Sprint(i), Value: strings.Repeat("t", 3500)}
	}))
	r.apply(calls(records, func(i int) meta.Request { return meta.Request{Op: meta.OpUnlink, Path: fmt.Sprint(i)} }))
	r.writePages()
	r.leaseTime = 3 * meta.PeriodSpans * meta.SpanMillis
	for range records/meta.PurgeWork + 1 {
		r.apply(nil)
	}
	r.store()
	r.start(r.paged, r.live)
	r.apply([]meta.Call{})
	before := r.reader.blocks.Load()
	for range plans {
		p, err := r.Prepare(r.next(nil))
		check(t, err)
		defer p.Release()
	}
	r.apply(nil)
	r.expectOneWalk(records, plans)
	if blocks := r.reader.blocks.Load() - before; blocks > records/2 {
		t.Errorf("the plans took %d blocks of memory, for %d dropped records of one each", blocks, records)
	}
}

func TestAGapThatTheWorkerLeftHidesNoLinkFromAnyView(t *testing.T) {
	const links = 4000
	name := func(i int) string { return fmt.Sprintf("%05d%s", i, strings.Repeat("n", 100)) }
	r := newRig(t)
	r.apply(repeated(1, meta.Request{Op: meta.OpMkdir, Path: "d"}))
	file := r.apply(repeated(1, meta.Request{Op: meta.OpCreate, Path: "d/last"})).Attr
	linking := calls(links, func(i int) meta.Request { return meta.Request{Op: meta.OpLink, Path: "d/last", ToPath: name(i)} })
	unlinking := calls(links, func(i int) meta.Request { return meta.Request{Op: meta.OpUnlink, Path: name(i)} })
	touch := repeated(1, meta.Request{Op: meta.OpSetAttr, At: file.Inode, Set: meta.SetMtimeNow})
	stat := repeated(1, meta.Request{Op: meta.OpStat, At: file.Inode})
	r.apply(linking)
	r.writePages()

	// The parent tells by which link the file came.
	parents := map[*view]uint64{}
	expect := func(parent uint64, writes ...[]meta.Call) {
		got := r.apply(append(slices.Concat(writes...), touch...)).Attr.Parent
		if got != parent {
			t.Errorf("round %d found the file in %d, want %d", r.round, got, parent)
		}
		parents[r.latest.Load()] = parent
	}
	expect(meta.Root, unlinking, touch, linking[links/2:][:1])
	expect(file.Parent, unlinking[links/2:][:1])
	expect(meta.Root, linking[links-1:])
	for v, parent := range parents {
		encoded, err := v.Read(&stat[0], nil, 0, nil)
		check(t, err)
		if got := r.success(encoded).Attr.Parent; got != parent {
			t.Errorf("the view of epoch %d found the file in %d, want %d", v.epoch, got, parent)
		}
	}
}
