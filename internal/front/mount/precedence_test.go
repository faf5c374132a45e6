package mount

import (
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestASlowMountAppendsBesideOneThatKeepsSaving(t *testing.T) {
	r := newRig(t)
	near, far := r.mount(), r.mountAs(gatewaytest.User, 0)
	r.ok(far.write("log", "first "))
	log := r.openWith(near.path("log"), os.O_WRONLY|os.O_APPEND)
	var saves atomic.Int64
	var done atomic.Bool
	var logging sync.WaitGroup
	logging.Go(func() {
		for !done.Load() && writing("near ")(log) == nil && log.Sync() == nil {
			saves.Add(1)
		}
	})
	// Each of the far mount's saves is put off until another has overtaken it, or none has come for a while.
	var mu sync.Mutex
	var version uint64
	var savesBefore int64
	var began time.Time
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		i := slices.IndexFunc(calls, func(c meta.Call) bool { return c.Set&meta.SetContent != 0 && c.Caller.Name == gatewaytest.User.Name })
		if i < 0 {
			return gatewaytest.Answered
		}
		mu.Lock()
		defer mu.Unlock()
		if version != calls[i].IfVersion {
			version, savesBefore, began = calls[i].IfVersion, saves.Load(), time.Now()
		}
		if saves.Load() < savesBefore+2 && time.Since(began) < time.Second {
			return gatewaytest.NoMajority
		}
		return gatewaytest.Answered
	})
	err := useFile(far.path("log"), os.O_WRONLY|os.O_APPEND, writing("far "))
	done.Store(true)
	logging.Wait()
	r.ok(err)
	r.ok(log.Close())
	text := string(must(os.ReadFile(log.Name())))
	if strings.Count(text, "far ") != 1 || strings.Count(text, "near ") != int(saves.Load()) {
		t.Errorf("after %d saves the log holds %q", saves.Load(), text)
	}
}
