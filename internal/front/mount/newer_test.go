package mount

import (
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAFirstReadBeyondTheEndKeepsItsVersion(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "old"))
	file := r.openWith(here.path("f"), os.O_RDONLY)
	r.ok(there.write("f", "new and longer"))
	if got := must(io.ReadAll(file)); string(got) != "old" {
		t.Errorf("it read %q", got)
	}
}

func TestAFailureOfTheStoreIsNotTakenForACollection(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "old"))
	path := r.storeDir + "/" + must(r.client.Stat(t.Context(), "f")).Locator
	file := r.openWith(here.path("f"), os.O_RDONLY)
	r.ok(there.write("f", "new"))
	r.ok(os.Rename(path, path+".away"))
	r.ok(os.WriteFile(path, []byte("bad"), 0o600))
	r.want(failureOfReadAt(file, 0), syscall.EIO)
	r.ok(os.Rename(path+".away", path))
	if got := readAt(file, 0, 3); got != "old" {
		t.Errorf("it then read %q", got)
	}
}

func TestTheFirstCellsRootReplacesAnothers(t *testing.T) {
	r := newRig(t)
	r.addVolume()
	m := r.mount()
	others := *must(r.client.Stat(t.Context(), "/"))
	others.Version = must(r.client.Stat(t.Context(), "v")).Version
	m.fs.nodes.get(meta.Root).observe(&others)
	r.ok(os.Chmod(m.dir, 0o751))
	if mode := must(os.Stat(m.dir)).Mode().Perm(); mode != 0o751 {
		t.Errorf("the root's mode is %v", mode)
	}
}

func TestAReleaseSavesNothingThatWasWrittenUnderALostLock(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "old"))
	lock := r.open(here.path("lock"))
	r.ok(flock(lock, unix.LOCK_EX))
	file := r.openWith(here.path("f"), os.O_WRONLY|os.O_APPEND)
	must(file.WriteString(" and unguarded"))
	var refused atomic.Bool
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if !slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == meta.OpSetAttr || call.Op == meta.OpOpen }) {
			return gatewaytest.Answered
		}
		refused.Store(true)
		return gatewaytest.Overloaded
	})
	var calls sync.WaitGroup
	calls.Go(func() { _ = here.fs.detach(here.fs.handles.get(here.lastHandle())) }) // as after a close that failed
	gatewaytest.Eventually(t, "the release tries to save", refused.Load)
	r.endSession(here)
	unlocked := make(chan struct{})
	calls.Go(func() {
		defer close(unlocked)
		_ = flock(lock, unix.LOCK_UN) // it reports the loss
	})
	select {
	case <-unlocked:
	case <-time.After(time.Second): // it rightly waits for the release
	}
	r.cell.Decide(nil)
	calls.Wait()
	r.holds(there.path("f"), "old")
}
