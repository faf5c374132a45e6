package main

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// Each outage begins with the first request of some kind, and outlasts the patience of an ordinary command.
func TestLongJobsOutlastAnOutage(t *testing.T) {
	const outage = 10 * time.Second
	local := t.TempDir()
	must(0, os.WriteFile(filepath.Join(local, "file"), []byte("text"), 0o644))
	isAny := func(meta.Call) bool { return true }
	for _, c := range []struct {
		line   string
		begins func(meta.Call) bool
		fate   gatewaytest.Fate
	}{
		{"find /tree", isAny, gatewaytest.NoMajority},
		{"du /tree", isAny, gatewaytest.NoMajority},
		{"get /tree " + filepath.Join(t.TempDir(), "copy"), isAny, gatewaytest.NoMajority},
		{"verify /tree", isAny, gatewaytest.NoMajority},
		{"put " + local + " /again", isAny, gatewaytest.Overloaded},
		{"collect --sweep", func(c meta.Call) bool { return c.Op == meta.OpStat && c.At > meta.Root }, gatewaytest.NoMajority},
		{"rm -r /tree", func(c meta.Call) bool { return c.Op == meta.OpUnlink }, gatewaytest.Doubted},
	} {
		cell, _, _ := startWithSession(t)
		runLines(t, "store set "+t.TempDir(), "put "+local+" /tree")
		var mu sync.Mutex
		var began time.Time
		cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
			mu.Lock()
			defer mu.Unlock()
			if began.IsZero() && slices.ContainsFunc(calls, c.begins) {
				began = time.Now()
			}
			if time.Since(began) < outage {
				return c.fate
			}
			return gatewaytest.Answered
		})
		err := runLine(t, io.Discard, c.line)
		cell.Decide(nil)
		if err != nil || began.IsZero() {
			t.Errorf("%s, with an outage from %v: %v", c.line, began, err)
		}
	}
}
