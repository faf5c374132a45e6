package live

import (
	"runtime"
	"testing"
	"time"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// BenchmarkAtLimits fills every table, each handle and lease on an inode of its own, and times what a promotion does with them.
func BenchmarkAtLimits(b *testing.B) {
	t := New()
	sessionOf := func(i uint64) uint64 { return 1 + i%meta.MaxSessions }
	for i := range uint64(meta.MaxSessions) {
		t.Set(layout.Sessions.Of(1+i), layout.Session{Name: []byte("name"), TTL: 1, Deadline: 1 + i}.Encode())
	}
	for i := range uint64(meta.MaxHandles) {
		handle := layout.Handle{Inode: 1<<40 + i, Place: layout.Place{Directory: 1, Name: "a name of a usual length"}}
		t.Set(layout.Handles.Pair(sessionOf(i), i), handle.Encode())
	}
	for i := range uint64(meta.MaxLeases) {
		t.Set(layout.Leases.Of(1<<30+i), layout.Lease{Inode: i, Session: sessionOf(i), Mode: meta.Shared, Deadline: 1 + i*7919%meta.MaxTTLMillis}.Encode())
	}
	for i := range uint64(meta.MaxRetries) {
		t.Set(layout.Retries.Pair(sessionOf(i), i/meta.MaxSessions), layout.Retry{ID: i, Reply: make([]byte, meta.RetryUnitBytes-1)}.Encode())
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	began := time.Now()
	t.Wheel.Restart(0)
	b.ReportMetric(time.Since(began).Seconds()*1000, "ms/restart")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "MiB")
}
