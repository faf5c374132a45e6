package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// Two users open a removed name, the second before the kernel has looked it up again for the first.
// The test plays the kernel, which gives the number 0 to every caller outside the mount's PID namespace.
func TestACallerWithoutAPIDCannotUseAnothersSecondTry(t *testing.T) {
	r := newRig(t)
	cached, there := r.mountAs(gatewaytest.Admin, time.Hour), r.mount()
	r.ok(there.write("f", "old"))
	r.ok(os.Chmod(there.path("f"), 0o666))
	r.open(there.path("f"))
	reader := r.openWith(cached.path("f"), os.O_RDONLY)
	v := cached.fs.nodes.view(must(reader.Stat()).Sys().(*syscall.Stat_t).Ino)
	r.ok(os.Remove(there.path("f")))
	open := func(uid, pid uint32) error {
		_, err := cached.fs.open(v, fuse.Caller{Owner: fuse.Owner{Uid: uid}, Pid: pid}, meta.Write)
		return err
	}
	r.want(open(1001, 1), syscall.ESTALE)
	r.want(open(1002, 2), syscall.ESTALE)

	r.want(open(1001, 0), syscall.ESTALE)
	if open(1002, 0) == nil {
		t.Error("a writer's first try was led to a removed file")
	}
}
