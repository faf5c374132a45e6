package mount

import (
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// slowName calls wait before it looks up the name "slow".
type slowName struct {
	fuse.RawFileSystem
	wait func()
}

func (s slowName) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if name == "slow" {
		s.wait()
	}
	return s.RawFileSystem.Lookup(cancel, header, name, out)
}

func TestALoneCallersSlowLookupHoldsUpNobody(t *testing.T) {
	r := newRig(t)
	begun, overtaken := make(chan struct{}), make(chan struct{})
	wait := sync.OnceFunc(func() {
		close(begun)
		select {
		case <-overtaken:
		case <-time.After(2 * Patience):
			t.Error("no other request was answered during the lookup")
		}
	})
	r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem { return slowName{served, wait} }
	m := r.mount()
	ended := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		for range longStreak {
			_, _ = os.Stat(m.path("quick"))
		}
		_, err := os.Stat(m.path("slow"))
		ended <- err
	}()
	<-begun
	_, err := os.Stat(m.dir)
	close(overtaken)
	r.ok(err)
	r.want(<-ended, os.ErrNotExist)
}
