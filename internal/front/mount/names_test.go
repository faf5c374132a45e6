package mount

import (
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// beforeRmdir runs a function between the lookup of each rmdir and its request.
type beforeRmdir struct {
	fuse.RawFileSystem
	run func()
}

func (b beforeRmdir) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	b.run()
	return b.RawFileSystem.Rmdir(cancel, header, name)
}

func TestAnRmdirBesideARotationLeavesTheOldDirectoryAlive(t *testing.T) {
	r := newRig(t)
	rotate := sync.OnceFunc(func() {
		must(0, r.session.Rename(t.Context(), "spool", "old", 0))
		must(r.session.Mkdir(t.Context(), "spool", 0o755))
	})
	r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem { return beforeRmdir{served, rotate} }
	m := r.mount()
	r.ok(os.Mkdir(m.path("spool"), 0o755))
	r.ok(m.write("spool/letter", "kept"))
	r.openWith(m.path("spool"), os.O_RDONLY)
	r.ok(syscall.Rmdir(m.path("spool")))
	r.holds(m.path("old/letter"), "kept")
}
