package mount

import (
	"os"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
)

// unreleased drops every release, as an abort does with those that are on their way.
type unreleased struct{ fuse.RawFileSystem }

func (unreleased) Release(<-chan struct{}, *fuse.ReleaseIn) {}

func TestAForcedUnmountSavesWhatWasUnmappedAndNothingThatIsMapped(t *testing.T) {
	mounttest.NeedRoot(t, "to force an unmount")
	for _, flags := range []int{unix.MNT_FORCE, unix.MNT_FORCE | unix.MNT_DETACH} {
		r := newRig(t)
		there := r.mount()
		r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem { return unreleased{served} }
		m, stop := r.mountOn(mounttest.Dir(t), 0)
		r.ok(r.link(m.path("unmapped")).order("unmap", 0, "-"))
		r.link(m.path("mapped"))
		must(os.Stat(m.path("mapped"))) // Linux hands over its pages
		_ = unix.Unmount(m.dir, flags)  // it ends the connection even if the mount is busy
		gatewaytest.Eventually(t, "the mount ends", m.fs.cell.closed.Load)
		if stop() == nil {
			t.Error("the mount reports no loss")
		}
		r.holds(there.path("unmapped"), linked)
		r.holds(there.path("mapped"), strings.Repeat("\x00", page))
	}
}

func TestAForcedUnmountSavesNothingOfAMappingThatItKills(t *testing.T) {
	mounttest.NeedRoot(t, "to force an unmount")
	for _, flags := range []int{unix.MNT_FORCE, unix.MNT_FORCE | unix.MNT_DETACH} {
		r := newRig(t)
		there := r.mount()
		r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem { return unreleased{served} }
		m, stop := r.mountOn(mounttest.Dir(t), 0)
		mapping := r.linkByItself(m.path("half"))
		must(os.Stat(m.path("half"))) // Linux hands over its pages
		r.openWith(m.dir, os.O_RDONLY)
		mapping.kill() // as the unmount's SIGBUS does, before the mount can look
		_ = unix.Unmount(m.dir, flags)
		gatewaytest.Eventually(t, "the mount ends", m.fs.cell.closed.Load)
		if stop() == nil {
			t.Error("the mount reports no loss")
		}
		r.holds(there.path("half"), strings.Repeat("\x00", page))
	}
}
