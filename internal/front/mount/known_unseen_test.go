//go:build known

package mount

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// unseenWaiter also hides who polls.
type unseenWaiter struct{ unseen }

func (u unseenWaiter) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	in.Pid = 0
	return u.RawFileSystem.GetAttr(cancel, in, out)
}

func TestAWaiterThatTheMountCannotSeeIsToldOfARewrite(t *testing.T) {
	r := newRig(t)
	there := r.mount()
	r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem { return unseenWaiter{unseen{served}} }
	here := r.mount()
	const old = "an old line"
	r.ok(there.write("log", old))
	waiter := r.openWith(here.path("log"), os.O_RDONLY)
	must(io.ReadAll(waiter))
	r.ok(there.write("log", "new"))
	for range 2 * pollsOfAWaiter {
		must(waiter.Stat())
	}
	time.Sleep(waiterTime)
	if info, err := waiter.Stat(); err == nil && info.Size() == int64(len(old)) {
		t.Error("the waiter was not told")
	}
}
