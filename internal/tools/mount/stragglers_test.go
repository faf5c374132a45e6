package mount

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// heldLookup keeps the first lookup of a name from the mount until it is released.
type heldLookup struct {
	fuse.RawFileSystem
	name     string
	arrived  atomic.Bool
	released chan struct{}
}

func (h *heldLookup) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if name == h.name && !h.arrived.Swap(true) {
		<-h.released
	}
	return h.RawFileSystem.Lookup(cancel, header, name, out)
}

func (r *rig) mountHolding(name string) (*Mount, *heldLookup) {
	held := &heldLookup{name: name, released: make(chan struct{})}
	r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem {
		held.RawFileSystem = served
		return held
	}
	defer func() { r.intercept = nil }()
	return r.mountAs(gatewaytest.User, 0), held
}

func TestACallThatStandsStillWhileItsStartIsForgottenMissesTheOldParent(t *testing.T) {
	r := newRig(t)
	here, held := r.mountHolding("f")
	r.shell(r.mount(), 0, "mkdir old old/work new; echo old > old/f", "")
	work := r.openWith(here.path("old/work"), unix.O_PATH)
	inode := here.fs.inodeAt(here.path("old/work"))
	elsewhere := r.openWith(t.TempDir(), unix.O_PATH)
	r.ok(r.session.Rename(t.Context(), "/old/work", "/new/work", 0))

	var call sync.WaitGroup
	defer call.Wait()
	defer close(held.released)
	start := int(work.Fd())
	call.Go(func() {
		if unix.Fstatat(start, "../f", new(unix.Stat_t), 0) == nil {
			t.Error("the call reached the old parent")
		}
	})
	gatewaytest.Eventually(t, "the call stands still", held.arrived.Load)
	r.ok(unix.Dup3(int(elsewhere.Fd()), start, unix.O_CLOEXEC))
	gatewaytest.Eventually(t, "Linux forgets the directory", func() bool {
		r.ok(unix.Mount("", here.dir, "", unix.MS_REMOUNT|unix.MS_NOSUID|unix.MS_NODEV, "")) // this evicts what is unused
		return here.fs.nodes.get(inode) == nil
	})
}

func TestACallThatStandsStillWhileAMoveIsFollowedMissesTheOldParent(t *testing.T) {
	for where, name := range map[string]string{"on its way to the mount": "f", "in the kernel": "locker"} {
		t.Run(where, func(t *testing.T) {
			r := newRig(t)
			there := r.mount()
			here, held := r.mountHolding(name)
			r.shell(there, 0, "mkdir -p old/in/work new/in; echo old > old/f; echo new | tee new/f > new/in/g", "")
			work := fmt.Sprint("/proc/self/fd/", r.openWith(here.path("old/in/work"), unix.O_PATH).Fd())
			r.ok(r.session.Rename(t.Context(), "/old/in/work", "/new/in/work", 0))

			var calls sync.WaitGroup
			defer calls.Wait()
			defer close(held.released)
			waitingState := byte('S')
			if name == "locker" {
				// Linux locks the directory for this call, whatever its result, and sends no other lookup there meanwhile.
				calls.Go(func() { _ = unix.Mkdir(work+"/../../locker", 0o755) })
				gatewaytest.Eventually(t, "the directory is locked", held.arrived.Load)
				waitingState = 'D'
			}
			threads := make(chan int)
			calls.Go(func() {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				threads <- unix.Gettid()
				text, err := os.ReadFile(work + "/../../f")
				if err != nil || string(text) != "new\n" {
					t.Errorf("the call that stood still read %q, %v", text, err)
				}
			})
			thread := fmt.Sprint("/proc/self/task/", <-threads)
			gatewaytest.Eventually(t, "the call stands still", func() bool { return held.arrived.Load() && threadState(thread) == waitingState })
			r.holds(work+"/../g", "new\n")
		})
	}
}

func TestAForgottenParentAndItsChildLeaveTheTree(t *testing.T) {
	tree := newKernelTree()
	tree.put(2, place{meta.Root, "parent"})
	tree.put(3, place{2, "child"})
	tree.forget(3, true)
	tree.forget(2, true)
	for _, step := range []struct{ forgettings, want int }{{0, 2}, {2, 0}} {
		tree.dropForgotten(meta.CellOf(meta.Root), uint64(step.forgettings))
		if len(tree.places) != step.want {
			t.Errorf("after a reading that began at %d, the tree has %v", step.forgettings, tree.places)
		}
	}
}

func TestOnlyAStragglerIsRefusedInTheOldParentAndOnlyOnce(t *testing.T) {
	const old, other, barrier, hidden = 2, 3, 100, 1 << 30
	shown := uint32(os.Getpid())
	for name, c := range map[string]struct {
		thread             uint32
		busy               bool
		directory, request uint64
		want               bool
	}{
		"an earlier request":            {shown, false, old, barrier - 1, true},
		"an earlier request elsewhere":  {shown, false, other, barrier - 1, false},
		"an earlier one with no thread": {0, false, old, barrier - 1, true},
		"a later one with no thread":    {0, false, old, barrier + 1, false},
		"a busy thread":                 {shown, true, old, barrier + 1, true},
		"a busy thread elsewhere":       {shown, true, other, barrier + 1, false},
		"a thread that slept":           {shown, false, old, barrier + 1, false},
		"a hidden thread":               {hidden, false, old, barrier + 1, true},
	} {
		s := newStragglers()
		s.expect([]uint64{old}, map[uint32]bool{shown: c.busy}, barrier)
		s.expect(nil, map[uint32]bool{shown: false}, barrier+2) // a later move clears nobody
		if got := s.includes(c.thread, c.directory, c.request); got != c.want {
			t.Errorf("%s: refused is %v", name, got)
		}
		if s.includes(c.thread, old, barrier+3) {
			t.Errorf("%s: the next request was refused", name)
		}
	}
}
