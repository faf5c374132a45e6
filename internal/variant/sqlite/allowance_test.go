package sqlite

import (
	"runtime/debug"
	"testing"

	"ledgerline/internal/variant"
)

// TestHeapAndRegionsShareTheLimit is not parallel, since the limit is the process's.
func TestHeapAndRegionsShareTheLimit(t *testing.T) {
	const limitBytes = 2 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	wantLimit := func(when string, want int) {
		t.Helper()
		if got := debug.SetMemoryLimit(-1); got != int64(want) {
			t.Errorf("%s, the collector's limit is %d, want %d", when, got, want)
		}
	}
	opened, err := Open(variant.Options{Dir: t.TempDir(), MemoryBytes: limitBytes})
	if err != nil {
		t.Fatal(err)
	}
	standbyBytes := limitBytes - len(opened.(*store).catalog.cache.region.bytes)
	wantLimit("after Open", standbyBytes)

	started, err := opened.Start(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	wantLimit("after Start", standbyBytes-len(started.(*machine).region.bytes))
	started.Stop()
	wantLimit("after Stop", standbyBytes)

	others, err := mapRegion(limitBytes)
	if err != nil {
		t.Fatal(err)
	}
	wantLimit("with more mapped than it allows", limitBytes/leastHeapShare)
	others.unmap()

	if err := opened.Close(); err != nil {
		t.Fatal(err)
	}
	wantLimit("after Close", limitBytes)
}
