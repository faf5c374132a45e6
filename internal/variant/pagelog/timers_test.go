package pagelog

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/meta"
)

// The machine's clock may be ahead of lease time, so a lease can be renewed after its timer has fired.
func TestARenewalThatKeepsTheDeadlineKeepsTheTimer(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	s, err := Open(variant.Options{Dir: dir, MemoryBytes: 64 << 20, Reader: pagecache.New(dir), Writer: background.Alone()})
	must(err)
	defer s.Close()
	m, err := s.Start(0, 0)
	must(err)
	defer m.Stop()

	const session, lease = 2, 3
	writesAt := map[time.Duration]meta.Request{
		0:                      {Op: meta.OpOpenSession, TTL: 60_000},
		10 * time.Millisecond:  {Op: meta.OpAcquire, Session: session, ID: 1, LeaseMode: meta.Shared, TTL: 200 - meta.GraceMillis},
		300 * time.Millisecond: {Op: meta.OpRenew, Session: session, ID: 2, Lease: lease, TTL: meta.MinTTLMillis},
	}
	var firedMillis []int64
	round := variant.Round{Rules: meta.NewestRules}
	for now := time.Duration(0); now < 1500*time.Millisecond; now += 10 * time.Millisecond {
		request, ok := writesAt[now]
		if ok {
			round.Number++
			round.Writes = []meta.Call{{Request: request}}
			var out variant.Results
			view, err := m.Apply(&round, nil, now, &out)
			must(err)
			view.Release()
			code := meta.Code(out.Reply(0)[0])
			if code != meta.OK {
				t.Fatalf("%v was refused: %v", request.Op, code)
			}
		}
		for range m.Fired(now, 10, nil) {
			firedMillis = append(firedMillis, now.Milliseconds())
		}
	}
	want := []int64{210, 710, 1210}
	if !slices.Equal(firedMillis, want) {
		t.Fatalf("the timer fired at %v ms, want %v", firedMillis, want)
	}
}
