package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// lateReleases has each release come well after the next call.
type lateReleases struct{ fuse.RawFileSystem }

func (l lateReleases) Release(cancel <-chan struct{}, in *fuse.ReleaseIn) {
	time.Sleep(50 * time.Millisecond)
	l.RawFileSystem.Release(cancel, in)
}

func newRigWithLateReleases(t *testing.T) *rig {
	closeSlack.Store(int64(time.Minute)) // a busy machine may delay them further
	t.Cleanup(func() { closeSlack.Store(0) })
	r := newRig(t)
	r.intercept = func(fs fuse.RawFileSystem) fuse.RawFileSystem { return lateReleases{fs} }
	return r
}

func TestALockOfADescriptionHasEndedWhenItsCloseReturns(t *testing.T) {
	r := newRigWithLateReleases(t)
	here, there := r.mount(), r.mount()
	for _, m := range []*Mount{here, there} {
		rival := r.open(m.path("f"))
		for _, command := range []int{unix.F_OFD_SETLK, unix.F_SETLK, unix.F_GETLK} {
			holder := r.open(here.path("f"))
			wanted := unix.Flock_t{Type: unix.F_WRLCK}
			r.ok(unix.FcntlFlock(holder.Fd(), unix.F_OFD_SETLKW, &wanted))
			r.want(lockRange(rival, unix.F_WRLCK, 0, 0), syscall.EAGAIN)
			r.ok(holder.Close())
			r.ok(unix.FcntlFlock(rival.Fd(), command, &wanted))
			if command != unix.F_GETLK {
				r.ok(unix.FcntlFlock(rival.Fd(), command, &unix.Flock_t{Type: unix.F_UNLCK}))
			} else if wanted.Type != unix.F_UNLCK {
				t.Errorf("it is shown the lock %+v", wanted)
			}
		}
	}
}

func TestAStatAfterAFailedCloseShowsWhatIsSaved(t *testing.T) {
	r := newRigWithLateReleases(t)
	must(r.session.Mkdir(t.Context(), "d", 0o777))
	r.ok(r.session.SetQuota(t.Context(), "d", 10, 2))
	file := r.open(r.mount().path("d/f"))
	must(file.WriteString("too long"))
	r.want(file.Close(), syscall.ENOSPC)
	if size := must(os.Stat(file.Name())).Size(); size != 0 {
		t.Errorf("it has %d bytes", size)
	}
}
