package mount

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// These tests put another client's change between two requests of one call.

// lookupWatcher runs a function before a lookup's answer is sent.
type lookupWatcher struct {
	fuse.RawFileSystem
	after atomic.Pointer[func(name string)]
}

func (w *lookupWatcher) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	status := w.RawFileSystem.Lookup(cancel, header, name, out)
	if after := w.after.Load(); after != nil && status == fuse.OK {
		(*after)(name)
	}
	return status
}

func (r *rig) mountWatched(caller meta.Caller) (m *Mount, afterLookups func(func(name string))) {
	w := new(lookupWatcher)
	r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem {
		w.RawFileSystem = served
		return w
	}
	defer func() { r.intercept = nil }()
	return r.mountAs(caller, 0), func(after func(string)) { w.after.Store(&after) }
}

func TestARenameThatAnotherClientHasWonFails(t *testing.T) {
	for _, scene := range []string{"touch job", "mkdir job", "touch job taken", "touch job; ln job other"} {
		r := newRig(t)
		here, afterLookups := r.mountWatched(gatewaytest.Admin)
		r.shell(here, 0, scene, "")
		afterLookups(func(name string) {
			if name == "job" {
				must(0, r.session.Rename(t.Context(), "job", "taken", 0))
			}
		})
		err := unix.Rename(here.path("job"), here.path("taken"))
		if err != unix.ENOENT {
			t.Errorf("after %q the loser got %v", scene, err)
		}
	}
}

func TestARenameMayBeginAtANameThatAnotherClientHasJustGiven(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	r := newRig(t)
	here := r.mount()
	r.ok(here.write("a", "text"))
	must(os.Stat(here.path("a")))
	r.ok(r.session.Rename(t.Context(), "a", "b", 0))
	r.ok(unix.Rename(here.path("b"), here.path("c")))
	r.ok(os.Link(here.path("c"), here.path("d")))
	r.ok(unix.Rename(here.path("c"), here.path("d")))
	r.holds(here.path("c"), "text")
}

func TestAUserReadsAFileThatIsReplacedAfterEachLookup(t *testing.T) {
	for _, isHeldOpen := range []bool{false, true} {
		r := newRig(t)
		there := r.mount()
		here, afterLookups := r.mountWatched(gatewaytest.User)
		r.ok(there.write("f", "text"))
		r.ok(os.WriteFile(there.path("private"), []byte("text"), 0o600))
		afterLookups(func(name string) {
			if isHeldOpen {
				must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpOpen, Path: name, Access: meta.Read}))
			}
			must(0, os.WriteFile(there.path("next"), []byte("text"), must(os.Stat(there.path(name))).Mode()))
			must(0, unix.Rename(there.path("next"), there.path(name)))
		})
		r.holds(here.path("f"), "text")
		r.ok(unix.Stat(here.path("f"), new(unix.Stat_t)))
		r.ok(unix.Access(here.path("f"), unix.R_OK))
		r.ok(unix.Statfs(here.path("f"), new(unix.Statfs_t)))
		must(unix.Listxattr(here.path("f"), nil))
		_, err := os.ReadFile(here.path("private"))
		if err == nil {
			t.Error("she read a private file")
		}
	}
}

func TestAFileThatIsRemovedAsAUserOpensItOutlivesACollection(t *testing.T) {
	r := newRig(t)
	here, there := r.mountAs(gatewaytest.User, 0), r.mount()
	r.ok(there.write("f", "text"))
	r.awaitReleases(there)
	r.removeAtOpen("f")
	reader, err := os.Open(here.path("f"))
	r.ok(err)
	defer reader.Close()
	r.collect()
	text, err := io.ReadAll(reader)
	if string(text) != "text" {
		t.Errorf("read %q, %v", text, err)
	}
}

func TestAFailedPieceOfAReplacedFileIsNotTakenForACollection(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(os.WriteFile(there.path("f"), largeText(1), 0o644))
	name, _, _ := strings.Cut(must(r.client.Stat(t.Context(), "f")).Locator, "+")
	path := r.storeDir + "/" + name
	file := r.openWith(here.path("f"), os.O_RDONLY)
	r.readsAt(file, 0, largeText(1))
	r.ok(there.write("f", "new"))
	r.ok(os.Truncate(path, 0))
	r.want(failureOfReadAt(file, 9*mebibyte), unix.EIO)
	r.ok(os.Remove(path))
	r.want(failureOfReadAt(file, 9*mebibyte), unix.ESTALE)
}

// renameWatcher runs a function before each rename.
type renameWatcher struct {
	fuse.RawFileSystem
	before func()
}

func (w renameWatcher) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	w.before()
	return w.RawFileSystem.Rename(cancel, in, from, to)
}

func TestARenameOverARotatedDirectoryLeavesThatAlive(t *testing.T) {
	r := newRig(t)
	there := r.mount()
	r.shell(there, 0, "mkdir fresh spool", "")
	r.intercept = func(served fuse.RawFileSystem) fuse.RawFileSystem {
		return renameWatcher{served, sync.OnceFunc(func() {
			must(0, unix.Rename(there.path("spool"), there.path("rotated")))
			must(0, unix.Mkdir(there.path("spool"), 0o755))
		})}
	}
	here := r.mount()
	r.openWith(here.path("spool"), unix.O_PATH)
	r.ok(unix.Rename(here.path("fresh"), here.path("spool")))
	r.ok(there.write("rotated/letter", "kept"))
	r.holds(here.path("rotated/letter"), "kept")
}

func TestARenameExpectsNoDirectoryThatIsGone(t *testing.T) {
	r := newRig(t)
	here := r.mount()
	r.shell(here, 0, "mkdir a b c d d/e d/e/f; rmdir b; mv -T a b && rmdir c && touch c g && mv g c", "")
	r.want(unix.Rename(here.path("b"), here.path("d")), unix.ENOTEMPTY)
	r.ok(unix.Rename(here.path("b"), here.path("d/e/f")))
}

func TestASecondRenameLeavesAnOpenFileItsName(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	r := newRig(t)
	here := r.mount()
	file := r.open(here.path("a"))
	r.ok(unix.Rename(here.path("a"), here.path("b")))
	r.ok(unix.Rename(here.path("b"), here.path("c")))
	if shown := must(os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))); shown != here.path("c") {
		t.Errorf("Linux has it at %q", shown)
	}
}
