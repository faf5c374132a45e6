package mount

import (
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

// expectUnlockAfter has the cell refuse an operation that a call needs, and gives up a lock meanwhile. The operation must come first.
func (r *rig) expectUnlockAfter(op meta.Op, call, unlock func()) {
	var refuses, refused, landed, late atomic.Bool
	refuses.Store(true)
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, c := range calls {
			if c.Op == op && refuses.Load() {
				refused.Store(true)
				return gatewaytest.Overloaded
			}
		}
		for _, c := range calls {
			landed.CompareAndSwap(false, c.Op == op)
			late.CompareAndSwap(false, c.Op == meta.OpRelease && !landed.Load())
		}
		return gatewaytest.Answered
	})
	var calls sync.WaitGroup
	calls.Go(call)
	gatewaytest.Eventually(r.T, "the change is tried", refused.Load)
	calls.Go(unlock)
	time.Sleep(time.Second) // an unlock that did not wait would be done
	refuses.Store(false)
	calls.Wait()
	gatewaytest.Eventually(r.T, "the change is made", landed.Load)
	if late.Load() {
		r.Error("the change came after the lock was given up")
	}
}

func TestAnUnlockWaitsForAnotherThreadsChange(t *testing.T) {
	for name, unlock := range map[string]func(*os.File) error{
		"unlock": func(lock *os.File) error { return flock(lock, unix.LOCK_UN) },
		"close":  (*os.File).Close,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			m := r.mount()
			r.ok(m.write("journal", "text"))
			r.ok(m.write("lock", ""))
			lock := r.openWith(m.path("lock"), os.O_RDONLY)
			r.ok(flock(lock, unix.LOCK_EX))
			r.expectUnlockAfter(meta.OpUnlink, func() { must(0, unix.Unlink(m.path("journal"))) }, func() { must(0, unlock(lock)) })
		})
	}
}

func TestAnUnlockWaitsForTheReleaseOfAnotherFile(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.ok(m.write("f", ""))
	lock := r.open(m.path("lock"))
	r.ok(flock(lock, unix.LOCK_EX))
	file := r.openWith(m.path("f"), os.O_WRONLY)
	must(file.WriteString("text"))
	var closes atomic.Bool
	h := m.fs.handles.get(m.lastHandle())
	h.node.work.Lock()
	h.failure = syscall.EIO // the close fails, and leaves the draft to the release
	h.node.work.Unlock()
	r.expectUnlockAfter(meta.OpSetAttr, func() { closes.Store(file.Close() == nil) }, func() { must(0, flock(lock, unix.LOCK_UN)) })
	if closes.Load() {
		t.Error("the close succeeded")
	}
}

func TestAChangeThatIsBeingTriedEndsWithALostLock(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.ok(m.write("journal", "text"))
	lock := r.open(m.path("lock"))
	r.ok(flock(lock, unix.LOCK_EX))
	var refused atomic.Bool
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if !slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpUnlink }) {
			return gatewaytest.Answered
		}
		refused.Store(true)
		return gatewaytest.Overloaded
	})
	removed := make(chan error)
	go func() { removed <- unix.Unlink(m.path("journal")) }()
	gatewaytest.Eventually(t, "the change is tried", refused.Load)
	r.endSession(m)
	r.want(flock(lock, unix.LOCK_UN), syscall.EIO)
	r.cell.Decide(nil)
	r.want(<-removed, syscall.EIO)
	r.holds(m.path("journal"), "text")
}

func TestNoLeaseIsReleasedWhileAChangeIsInDoubt(t *testing.T) {
	r := newRig(t)
	session := r.impatientSession()
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpMkdir || c.Op == meta.OpUnlink }) { // the second is the inquiry
			return gatewaytest.Doubted
		}
		return gatewaytest.Answered
	})
	gatewaytest.Eventually(t, "a change is in doubt", func() bool {
		_, _ = session.Do(t.Context(), &meta.Request{Op: meta.OpMkdir, Path: "d"}) // it fails
		return session.IsInquiring(0)
	})
	haste.Store(int64(Patience))
	defer haste.Store(0)
	unknown := &lease{id: 1, session: session}
	r.want(unknown.send(meta.OpRelease), meta.NoMajority)
	r.cell.Decide(nil)
	gatewaytest.Eventually(t, "the lease can be released", func() bool { return !isUnanswered(unknown.send(meta.OpRelease)) })
}
