//go:build known

package mount

import (
	"os"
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
