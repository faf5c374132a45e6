package bolt

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// A directoryRig changes the files of directory d at random, and knows their sizes.
type directoryRig struct {
	*testing.T
	rng     *rand.Rand
	store   *store
	machine variant.Machine
	round   uint64
	sizes   map[string]uint64
	uncut   map[string]record.Change
}

func (r *directoryRig) anyName() string { return fmt.Sprintf("%02d", r.rng.IntN(40)) }

func (r *directoryRig) change() {
	write := meta.Request{Op: meta.OpCreate, Path: r.anyName(), Mode: 0o644, Size: r.rng.Uint64N(1 << 30)}
	if _, exists := r.sizes[write.Path]; exists {
		write.Op, write.Set = meta.OpSetAttr, meta.SetSize
	}
	if r.sizes[write.Path] = write.Size; write.Op == meta.OpSetAttr && r.rng.IntN(2) == 0 {
		write.Op = meta.OpUnlink
		delete(r.sizes, write.Path)
	}
	write.Path = "d/" + write.Path
	r.apply(write)
}

func (r *directoryRig) apply(write meta.Request) (reply meta.Reply) {
	r.round++
	var results variant.Results
	must(r, r.machine.Apply(&variant.Round{Number: r.round, Writes: []meta.Call{{Request: write}}}, &results))
	for c, rest, ok := results.Changes.Next(); ok; c, rest, ok = rest.Next() {
		r.uncut[string(c.Key)] = c
	}
	must(r, reply.Decode(string(results.Reply(0))))
	return reply
}

func (r *directoryRig) checkpoint() {
	var batch record.Batch
	for _, key := range slices.Sorted(maps.Keys(r.uncut)) {
		batch.Add(r.uncut[key])
	}
	clear(r.uncut)
	must(r, r.store.Apply(r.round, batch))
	r.machine.Stored(r.round)
}

func (r *directoryRig) check(call *meta.Call) {
	encoded, err := r.machine.Read(call, nil)
	must(r, err)
	var reply meta.Reply
	must(r, reply.Decode(string(encoded)))
	if size, exists := r.sizes[path.Base(call.Path)]; call.Op == meta.OpStat {
		if exists != (reply.Code == meta.OK) || exists && reply.Attr.Size != size {
			r.Fatalf("round %d: Stat of %s is stale", r.round, call.Path)
		}
		return
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(r.sizes)), func(name string) bool { return name <= call.Name })
	page := names[:min(len(names), int(call.Limit))]
	var listed []string
	for name, attr := range reply.Page.All() {
		if attr.Size == r.sizes[name] {
			listed = append(listed, name)
		}
	}
	if !slices.Equal(listed, page) || reply.Page.Len != len(page) || reply.More != (len(page) < len(names)) {
		r.Fatalf("round %d: the page after %q is stale", r.round, call.Name)
	}
}

// Between a prefetch and its reads, and during it, come rounds and checkpoints.
func TestHintsAndPagesAreNeverStale(t *testing.T) {
	r := &directoryRig{T: t, rng: rand.New(rand.NewPCG(11, 12)), store: openSmall(t, t.TempDir()),
		sizes: make(map[string]uint64), uncut: make(map[string]record.Change)}
	var err error
	r.machine, err = r.store.Start(0, 0)
	must(t, err)
	defer r.machine.Stop()
	r.apply(meta.Request{Op: meta.OpMkdir, Path: "d"})
	for range 1500 {
		reads := make([]meta.Call, 6)
		for i := 0; i < len(reads); i += 2 {
			reads[i].Request = meta.Request{Op: meta.OpStat, Path: "d/" + r.anyName()}
			reads[i+1].Request = meta.Request{Op: meta.OpList, Path: "d", Name: r.anyName()[:1], Limit: 4 + 8*r.rng.Uint32N(2)}
		}
		var prefetching sync.WaitGroup
		if prefetching.Go(func() { r.machine.Prefetch(reads) }); r.rng.IntN(2) == 0 {
			prefetching.Wait()
		}
		for range r.rng.IntN(4) {
			if r.change(); r.rng.IntN(6) == 0 {
				r.checkpoint()
			}
		}
		prefetching.Wait()
		for i := range reads {
			r.check(&reads[i])
		}
	}
}
