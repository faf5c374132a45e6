package mount

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
)

func TestAFileHandleOpensNoOtherFileAfterARemount(t *testing.T) {
	mounttest.NeedRoot(t, "to open a file by its handle")
	r := newRig(t)
	there := r.mount()
	// A file that is rewritten while it is open gets a node ID that is no inode number.
	handleOfSecondView := func(m *Mount, name string) unix.FileHandle {
		r.ok(there.write(name, "first"))
		readAt(r.openWith(m.path(name), os.O_RDONLY), 0, 1)
		r.ok(there.write(name, "second"))
		handle, _, err := unix.NameToHandleAt(int(r.openWith(m.path(name), os.O_RDONLY).Fd()), "", unix.AT_EMPTY_PATH)
		r.ok(err)
		return handle
	}
	before, after := r.mount(), r.mount()
	var old, own []unix.FileHandle
	for i := range 8 { // how far the IDs run varies a little
		old = append(old, handleOfSecondView(before, fmt.Sprint("public", i)))
		own = append(own, handleOfSecondView(after, fmt.Sprint("closed", i)))
	}
	top := int(r.openWith(after.dir, os.O_RDONLY).Fd())
	for i := range old {
		r.ok(unix.Close(must(unix.OpenByHandleAt(top, own[i], unix.O_RDONLY))))
		fd, err := unix.OpenByHandleAt(top, old[i], unix.O_RDONLY)
		if err == nil {
			unix.Close(fd)
		}
		r.want(err, unix.ESTALE)
	}
}

func TestTheRootShowsThePresentWhileTheFirstCellIsDown(t *testing.T) {
	r := newRig(t)
	r.addVolume()
	m := r.mount()
	r.ok(m.write("f", "text"))
	saved := must(r.client.Stat(t.Context(), "/"))
	r.cell.Gateways[0].Kill()
	for _, dir := range []string{m.dir, r.mount().dir} {
		var root unix.Stat_t
		gatewaytest.Eventually(t, "the cache has lapsed", func() bool {
			asked := time.Now().UnixNano()
			r.ok(unix.Stat(dir, &root))
			if root.Mtim.Nano() != saved.Mtime && (root.Mtim.Nano() < asked || root.Ctim.Nano() < asked || root.Nlink != 1) {
				t.Fatalf("the root lacks a confirmed change: %+v", root)
			}
			return root.Mtim.Nano() != saved.Mtime
		})
	}
	r.cell.Gateways[0].Start()
	gatewaytest.Eventually(t, "the root has its own times again", func() bool { return must(os.Stat(m.dir)).ModTime().UnixNano() == saved.Mtime })
}
