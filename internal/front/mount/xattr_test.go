package mount

import (
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

func TestOnlyXattrsThatCanBeCopiedOutAreListed(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.ok(m.write("f", ""))
	r.ok(os.Symlink("f", m.path("link")))
	r.ok(unix.Mkfifo(m.path("fifo"), 0o644))
	buffer := make([]byte, 1000)
	for path, want := range map[string]string{"f": "trusted.a\x00user.a\x00", "link": "trusted.a\x00", "fifo": "trusted.a\x00"} {
		for _, name := range []string{"checksum", "archive.shelf", "user.", "user.a", "trusted.a"} {
			must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpSetXattr, Path: path, Name: name, Value: "v"}))
		}
		if got := string(buffer[:must(unix.Llistxattr(m.path(path), buffer))]); got != want {
			t.Errorf("%s lists %q, want %q", path, got, want)
		}
	}
	if got := string(buffer[:must(unix.Getxattr(m.path("f"), "checksum", buffer))]); got != "v" {
		t.Errorf("asked for by name, the attribute is %q", got)
	}
	r.ok(unix.Removexattr(m.path("f"), "checksum"))
	r.want(unix.Setxattr(m.path("f"), "checksum", nil, 0), syscall.ENOTSUP)
}

func TestTheServicesOwnXattrsAreNeitherListedNorChanged(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	const name = meta.OwnXattrPrefix + "verify.a"
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpSetXattr, Path: "/", Name: name, Value: "damaged"}))
	buffer := make([]byte, 1000)
	if listed := buffer[:must(unix.Listxattr(m.dir, buffer))]; len(listed) > 0 {
		t.Errorf("the root lists %q", listed)
	}
	r.want(unix.Setxattr(m.dir, name, []byte("clean"), 0), syscall.ENOTSUP)
	r.want(unix.Removexattr(m.dir, name), syscall.ENOTSUP)
	if got := string(buffer[:must(unix.Getxattr(m.dir, name, buffer))]); got != "damaged" {
		t.Errorf("the record is now %q", got)
	}
}
