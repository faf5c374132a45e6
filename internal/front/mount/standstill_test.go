package mount

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func threadState(path string) byte {
	stat, _ := os.ReadFile(path + "/stat")
	fields := bytes.TrimSpace(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) == 0 {
		return 0
	}
	return fields[0]
}

func TestACallThatStandsStillWhileItsStartIsForgottenMissesTheOldParent(t *testing.T) {
	r := newRig(t)
	here, held := r.mountHolding(gatewaytest.User, "f")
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
			here, held := r.mountHolding(gatewaytest.User, name)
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
