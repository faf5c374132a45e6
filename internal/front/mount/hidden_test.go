package mount

import (
	"os"
	"syscall"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// othersFile returns root's mount and a personal one, with root's file f in some mode.
func othersFile(r *rig, mode os.FileMode) (admin, user *Mount) {
	admin = r.mount()
	r.ok(admin.write("f", "old"))
	r.ok(os.Chmod(admin.path("f"), mode))
	return admin, r.mountAs(gatewaytest.User, 0)
}

func TestAnOpenFileOutlivesTheRightToReadIt(t *testing.T) {
	r := newRig(t)
	admin, user := othersFile(r, 0o666)
	reader, writer := r.openWith(user.path("f"), os.O_RDONLY), r.openWith(user.path("f"), os.O_RDWR)
	r.ok(os.Chmod(admin.path("f"), 0o600))
	must(os.Stat(user.path("f")))
	if text := readAt(reader, 0, 9); text != "old" {
		t.Errorf("it holds %q", text)
	}
	r.ok(writer.Truncate(0))
	must(writer.WriteString("new"))
	r.ok(os.Chmod(admin.path("f"), 0o640))
	r.ok(writer.Close())
	r.holds(admin.path("f"), "new")
}

func TestAFileThatCannotBeReadCanBeReplaced(t *testing.T) {
	r := newRig(t)
	admin, user := othersFile(r, 0o622)
	file := r.openWith(user.path("f"), os.O_WRONLY|os.O_TRUNC)
	for _, text := range []string{"one ", "two"} {
		must(file.WriteString(text))
		r.ok(file.Sync())
		must(os.Stat(user.path("f")))
	}
	r.ok(file.Close())
	r.holds(admin.path("f"), "one two")
}

func TestAFileThatCannotBeReadCannotBeAppendedTo(t *testing.T) {
	r := newRig(t)
	admin, user := othersFile(r, 0o622)
	_, err := r.openWith(user.path("f"), os.O_WRONLY|os.O_APPEND).WriteString("more")
	r.want(err, syscall.EACCES)
	r.holds(admin.path("f"), "old")
}

func TestAHiddenChangeOfTheSameSizeIsNotOverwritten(t *testing.T) {
	r := newRig(t)
	admin, user := othersFile(r, 0o622)
	file := r.openWith(user.path("f"), os.O_WRONLY|os.O_TRUNC)
	must(file.WriteString("mine"))
	r.ok(admin.write("f", "new"))
	r.want(file.Close(), syscall.ESTALE)
	r.holds(admin.path("f"), "new")
}

func TestAHiddenRewriteOfTheSameSizeAndTimeIsNotCutOff(t *testing.T) {
	r := newRig(t)
	admin, user := othersFile(r, 0o622)
	file, mtime := r.openWith(user.path("f"), os.O_WRONLY), must(os.Stat(admin.path("f"))).ModTime()
	r.ok(admin.write("f", "new"))
	r.ok(os.Chtimes(admin.path("f"), mtime, mtime))
	r.want(file.Truncate(0), syscall.ESTALE)
}

func TestItsOwnMountsRenameIsNoRewriteOfAHiddenFile(t *testing.T) {
	for rewrites, outcome := range map[bool]error{false: nil, true: syscall.ESTALE} {
		r := newRig(t)
		admin, user := othersFile(r, 0o622)
		r.ok(os.Chmod(admin.dir, 0o777))
		file, mtime := r.openWith(user.path("f"), os.O_WRONLY), must(os.Stat(admin.path("f"))).ModTime()
		r.ok(os.Rename(user.path("f"), user.path("g")))
		if rewrites {
			r.ok(admin.write("g", "new"))
			r.ok(os.Chtimes(admin.path("g"), mtime, mtime))
		}
		r.ok(os.Rename(user.path("g"), user.path("h")))
		r.want(file.Truncate(0), outcome)
	}
}

func TestItsOwnMountsUnlinkIsNoRewriteOfAHiddenFile(t *testing.T) {
	r := newRig(t)
	admin, user := othersFile(r, 0o622)
	r.ok(os.Chmod(admin.dir, 0o777))
	r.ok(os.Link(admin.path("f"), admin.path("g")))
	file := r.openWith(user.path("f"), os.O_WRONLY|os.O_TRUNC)
	must(file.WriteString("text"))
	r.ok(file.Sync())
	r.ok(os.Remove(user.path("g")))
	r.ok(file.Truncate(0))
	r.ok(file.Close())
}
