package mount

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestAReadOnlyMountRefusesEveryChangeAndSeesOthers(t *testing.T) {
	defer func(path string) { loopControl = path }(loopControl)
	for _, loopControl = range []string{loopControl, "/dev/absent"} {
		r := newRig(t)
		there := r.mount()
		r.readOnly = true
		for _, here := range []*Mount{r.mount(), r.mountAs(gatewaytest.User, 0)} {
			r.ok(there.write("f", "old"))
			r.ok(os.Chmod(there.path("f"), 0o666))
			f, other := here.path("f"), here.path("other")
			for _, err := range []error{
				here.write("f", "new"), here.write("other", "new"), os.Truncate(f, 0), unix.Access(f, unix.W_OK),
				os.Mkdir(other, 0o755), os.Symlink("f", other), os.Link(f, other), unix.Mkfifo(other, 0o644),
				os.Rename(f, other), unix.Unlink(f), os.Chmod(f, 0o600), unix.Utimes(f, nil), unix.Setxattr(f, "user.a", nil, 0),
			} {
				r.want(err, unix.EROFS)
			}
			r.holds(f, "old")
			r.ok(there.write("f", "newer"))
			r.holds(f, "newer")
			r.ok(flock(r.openWith(f, os.O_RDONLY), unix.LOCK_SH))
		}
	}
}
