package mount

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

func (m *Mount) nodeOf(file *os.File) *node {
	_, inode, err := identify(fmt.Sprint("/proc/self/fd/", file.Fd()))
	return m.fs.nodes.get(must(inode, err))
}

// TestALateReleaseLeavesALaterLockAlone plays the kernel, which gives a new open
// file the owner's number of one whose release it has not sent yet.
func TestALateReleaseLeavesALaterLockAlone(t *testing.T) {
	for name, c := range map[string]struct {
		flags uint32
		rival func(*os.File) error
	}{
		"flock": {fuse.LK_FLOCK, func(file *os.File) error { return flock(file, unix.LOCK_EX|unix.LOCK_NB) }},
		"F_OFD": {0, func(file *os.File) error { return lockRange(file, unix.F_WRLCK, 0, 0) }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			n := here.nodeOf(r.open(here.path("f")))
			openAndLock := func() *handle {
				var out fuse.OpenOut
				header := fuse.InHeader{NodeId: n.inode}
				opened := here.fs.Open(nil, &fuse.OpenIn{InHeader: header, Flags: syscall.O_RDWR}, &out)
				whole := fuse.FileLock{End: endOfFile - 1, Typ: syscall.F_WRLCK}
				locked := here.fs.SetLk(nil, &fuse.LkIn{InHeader: header, Fh: out.Fh, Owner: 7, Lk: whole, LkFlags: c.flags})
				if opened != fuse.OK || locked != fuse.OK {
					t.Fatal(opened, locked)
				}
				return here.fs.handles.take(out.Fh)
			}
			first, second := openAndLock(), openAndLock()
			r.ok(here.fs.release(first))
			rival := r.open(there.path("f"))
			r.want(c.rival(rival), syscall.EAGAIN)
			r.ok(here.fs.release(second))
			r.ok(c.rival(rival))
		})
	}
}

func TestReleasesThatWaitStopNoRead(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.ok(m.write("bystander", strings.Repeat("x", 1<<20)))
	n := m.nodeOf(r.open(m.path("f")))
	var readers []*os.File
	for range m.fs.protocolOptions().MaxBackground + 1 {
		readers = append(readers, must(os.Open(m.path("f"))))
	}
	n.work.Lock() // as a save does, for as long as the store or the cell takes
	defer n.work.Unlock()
	for _, reader := range readers {
		r.ok(reader.Close())
	}
	read := make(chan error, 1)
	go func() {
		_, err := os.ReadFile(m.path("bystander"))
		read <- err
	}()
	select {
	case err := <-read:
		r.ok(err)
	case <-time.After(Patience):
		t.Error("a read of another file waits for the releases")
	}
}
