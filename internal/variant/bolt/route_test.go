package bolt

import (
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// A prefetch that is overtaken by a change must not leave a stale route behind.
func TestRoutesFollowChangesThatRaceWithPrefetch(t *testing.T) {
	m, err := openSmall(t, t.TempDir()).Start(0, 0)
	must(t, err)
	defer m.Stop()
	user := meta.Caller{User: meta.User{UID: 1000, GID: 1000}}
	stats := []meta.Call{
		{Caller: user, Request: meta.Request{Op: meta.OpStat, Path: "a/d/f"}},
		{Caller: user, Request: meta.Request{Op: meta.OpStat, Path: "b/d/f"}},
	}
	var done atomic.Bool
	var prefetching sync.WaitGroup
	defer prefetching.Wait()
	defer done.Store(true)
	prefetching.Go(func() {
		for !done.Load() {
			m.Prefetch(stats)
		}
	})

	var round variant.Round
	step := func(write meta.Request, want ...meta.Code) {
		t.Helper()
		round.Number++
		round.Writes = []meta.Call{{Caller: user, Request: write}}
		must(t, m.Apply(&round, new(variant.Results)))
		for i, code := range want {
			reply, err := m.Read(&stats[i], nil)
			if must(t, err); meta.Code(reply[0]) != code {
				t.Fatalf("round %d, after %v: %s gives %v, want %v", round.Number, write.Op, stats[i].Path, meta.Code(reply[0]), code)
			}
		}
	}
	step(meta.Request{Op: meta.OpMkdir, Path: "a", Mode: 0o755})
	for range 2000 {
		step(meta.Request{Op: meta.OpMkdir, Path: "a/d", Mode: 0o755})
		step(meta.Request{Op: meta.OpCreate, Path: "a/d/f"}, meta.OK, meta.NotFound)
		step(meta.Request{Op: meta.OpSetAttr, Path: "a", Set: meta.SetMode, Mode: 0o655}, meta.AccessDenied)
		step(meta.Request{Op: meta.OpSetAttr, Path: "a", Set: meta.SetMode, Mode: 0o755}, meta.OK)
		step(meta.Request{Op: meta.OpRename, Path: "a", ToPath: "b"}, meta.NotFound, meta.OK)
		step(meta.Request{Op: meta.OpRename, Path: "b", ToPath: "a"}, meta.OK, meta.NotFound)
		step(meta.Request{Op: meta.OpUnlink, Path: "a/d/f"}, meta.NotFound)
		step(meta.Request{Op: meta.OpRmdir, Path: "a/d"}, meta.NotFound)
	}
}
