package mount

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// interposeBefore has another client's requests come before each bundle that has an operation.
func (r *rig) interposeBefore(op meta.Op, requests ...meta.Request) {
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == op }) {
			for _, request := range requests {
				r.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: request})
			}
		}
		return gatewaytest.Answered
	})
}

// expectLocksAndAttributes is for an open file that holds "text", and has no name left.
func (r *rig) expectLocksAndAttributes(file *os.File) {
	r.Helper()
	fd := int(file.Fd())
	r.ok(flock(file, unix.LOCK_EX))
	other := r.openWith(fmt.Sprint("/proc/self/fd/", fd), os.O_RDONLY)
	r.want(flock(other, unix.LOCK_SH|unix.LOCK_NB), syscall.EAGAIN)
	r.ok(errors.Join(flock(file, unix.LOCK_UN), flock(other, unix.LOCK_SH|unix.LOCK_NB)))
	rival := unix.Flock_t{Type: unix.F_WRLCK}
	r.ok(unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &rival))
	r.ok(unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))

	r.ok(errors.Join(file.Chmod(0o640), unix.Futimes(fd, []unix.Timeval{{Sec: 1}, {Sec: 2}})))
	var stat unix.Stat_t
	r.ok(unix.Fstat(fd, &stat))
	if rival.Type != unix.F_UNLCK || stat.Mode&0o777 != 0o640 || stat.Atim.Sec != 1 || stat.Mtim.Sec != 2 || stat.Nlink != 0 {
		r.Errorf("the file has the lock %+v, and the attributes %+v", rival, stat)
	}

	buffer := make([]byte, 100)
	r.ok(unix.Fsetxattr(fd, "user.a", []byte("value"), 0))
	r.want(unix.Fsetxattr(fd, "user.a", nil, unix.XATTR_CREATE), syscall.EEXIST)
	names := string(buffer[:must(unix.Flistxattr(fd, buffer))])
	value := string(buffer[:must(unix.Fgetxattr(fd, "user.a", buffer))])
	r.ok(unix.Fremovexattr(fd, "user.a"))
	r.want(unix.Fremovexattr(fd, "user.a"), syscall.ENODATA)
	if text := readAt(file, 0, 4); names != "user.a\x00" || value != "value" || text != "text" {
		r.Errorf("the file holds %q, and has the attributes %q with the value %q", text, names, value)
	}
	r.ok(errors.Join(other.Close(), file.Close()))
}

func TestAFileThatIsRemovedDuringItsPauseTakesLocksAndAttributes(t *testing.T) {
	r := newRig(t)
	file := r.open(r.mount().path("f"))
	must(file.WriteString("text"))
	r.interposeBefore(meta.OpOpen, meta.Request{Op: meta.OpUnlink, Path: "f"})
	r.ok(closeCopy(file))
	r.expectLocksAndAttributes(file)
}

func TestAFileThatIsRemovedAsItIsOpenedTakesLocksAndAttributes(t *testing.T) {
	for _, caller := range bothCallers {
		for _, flags := range []int{os.O_RDONLY, os.O_RDWR} {
			r := newRig(t)
			m := r.mountAs(caller, 0)
			r.ok(m.write("f", "text"))
			r.awaitReleases(m)
			r.interposeBefore(meta.OpOpen, meta.Request{Op: meta.OpUnlink, Path: "f"})
			r.expectLocksAndAttributes(r.openWith(m.path("f"), flags))
		}
	}
}

func TestAnOpenBesideAReplacementGivesAFileWithItsXattrs(t *testing.T) {
	r := newRig(t)
	here, afterLookups := r.mountWatched(gatewaytest.Admin)
	for _, name := range []string{"f", "next"} {
		r.ok(errors.Join(here.write(name, name), unix.Setxattr(here.path(name), "user.name", []byte(name), 0)))
	}
	r.awaitReleases(here)
	replace := sync.OnceFunc(func() { must(0, r.session.Rename(t.Context(), "next", "f", 0)) })
	afterLookups(func(string) { replace() })
	file, buffer := r.openWith(here.path("f"), os.O_RDONLY), make([]byte, 100)
	size, err := unix.Fgetxattr(int(file.Fd()), "user.name", buffer)
	r.ok(err)
	if text := readAt(file, 0, 9); text != string(buffer[:size]) {
		t.Errorf("the file %q has the attribute of %q", text, buffer[:size])
	}
}
