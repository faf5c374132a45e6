//go:build known

package mount

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// TestSyncfsSavesOpenFilesWithoutALoopDevice is explained in journal/a-mount-that-hears-no-syncfs.md.
func TestSyncfsSavesOpenFilesWithoutALoopDevice(t *testing.T) {
	r := newRig(t)
	here, there := r.mountDeaf(), r.mount()
	file := r.open(here.path("f"))
	synced := func(want string) {
		t.Helper()
		r.ok(unix.Syncfs(int(file.Fd())))
		if saved := string(must(os.ReadFile(there.path("f")))); saved != want {
			t.Fatalf("syncfs has left %q; want %q", saved, want)
		}
	}
	must(file.WriteString("text"))
	synced("text")
	must(r.openWith(here.path("f"), os.O_WRONLY|os.O_APPEND).WriteString("s"))
	synced("texts")
	r.ok(file.Truncate(2))
	synced("te")
	r.ok(unix.Fallocate(int(file.Fd()), 0, 0, 3))
	synced("te\x00")
	r.openWith(here.path("f"), os.O_WRONLY|os.O_TRUNC)
	synced("")
}
