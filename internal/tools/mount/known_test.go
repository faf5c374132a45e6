//go:build known

package mount

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// These tests show bugs that are still open, and are expected to fail.

// TestAnAppendByFlagFollowsAnotherMountsTruncation is explained in journal/bugs/M3-the-size-that-the-kernel-remembers.md.
func TestAnAppendByFlagFollowsAnotherMountsTruncation(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "old and long"))
	file := r.openWith(here.path("f"), os.O_RDWR)
	r.ok(there.write("f", "new "))
	r.ok(flock(file, unix.LOCK_EX))
	r.ok(appendByFlag(file, "mine"))
	r.ok(file.Close())
	r.holds(there.path("f"), "new mine")
}

// TestAMappingOfALockedFileShowsNoWritersPages is explained in journal/bugs/M16-a-held-file-that-read-forged.md.
func TestAMappingOfALockedFileShowsNoWritersPages(t *testing.T) {
	eachLock(t, func(r *rig, writer *os.File, lock func()) {
		forger := r.mapper(writer)
		r.ok(forger.mmap(page))
		lock()
		reader := r.mapper(r.openWith(writer.Name(), os.O_RDONLY))
		r.ok(reader.mmap(page))
		r.ok(forger.write(12, "Bob"))
		r.ok(reader.order("expect", 12, "Ada"))
	})
}

// TestSyncfsSavesOpenFiles is explained in journal/bugs/M32-syncfs.md.
func TestSyncfsSavesOpenFiles(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	file := r.open(here.path("f"))
	must(file.WriteString("text"))
	r.ok(unix.Syncfs(int(file.Fd())))
	r.holds(there.path("f"), "text")
}

// TestAnOpenReaderGetsOneVersion shows M31. The kernel has one set of pages for all of a file's
// descriptors, and a stat must show the newer version, whose bytes a reader may then ask for.
func TestAnOpenReaderGetsOneVersion(t *testing.T) {
	const size = 8 << 20
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", strings.Repeat("o", size)))
	reader := r.openWith(here.path("f"), os.O_RDONLY)
	first := readAt(reader, 0, 1)
	r.ok(there.write("f", strings.Repeat("n", size)))
	must(os.Stat(here.path("f")))
	if last := readAt(reader, size-1, 1); last != first {
		t.Errorf("the file begins with %q and ends with %q", first, last)
	}
}
