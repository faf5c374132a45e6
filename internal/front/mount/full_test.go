package mount

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/front/mount/mounttest"
)

// smallScratch puts the scratch copies on a volume of 1 MiB.
func (r *rig) smallScratch() string { return r.scratchOf("1m") }

func (r *rig) scratchOf(size string) string {
	dir := r.tmpfs(size)
	r.Setenv("TMPDIR", dir)
	return dir
}

func (r *rig) tmpfs(size string) string {
	mounttest.NeedRoot(r.T, "to mount a tmpfs")
	dir := mounttest.Dir(r.T)
	r.ok(syscall.Mount("scratch", dir, "tmpfs", 0, "size="+size))
	return dir
}

func TestATruncationThatFailsIsNotSavedLater(t *testing.T) {
	r := newRig(t)
	must(r.session.Mkdir(t.Context(), "volume", 0o777))
	r.ok(r.session.SetQuota(t.Context(), "volume", 10, 100))
	m := r.mount()
	r.ok(m.write("volume/f", "text"))
	idle := r.open(m.path("volume/f"))
	r.want(os.Truncate(idle.Name(), 1000), syscall.ENOSPC)
	r.ok(r.session.SetQuota(t.Context(), "volume", 10, 10_000))
	r.ok(idle.Close())
	r.holds(idle.Name(), "text")

	// Beside another's unsaved write it cannot be taken back.
	busy := r.open(idle.Name())
	must(busy.WriteString("T"))
	r.want(os.Truncate(busy.Name(), 100_000), syscall.EIO)
	r.ok(busy.Truncate(4))
	r.ok(busy.Close())
	r.holds(busy.Name(), "Text")
}

func TestAWriteWithTooLittleRoomSaysHowMuchItWrote(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	scratch := r.smallScratch()
	file := r.open(m.path("f"))
	must(file.WriteString("head"))
	r.ok(os.WriteFile(filepath.Join(scratch, "filler"), make([]byte, 1<<20-64<<10), 0o600))
	count, _ := unix.Pwrite(int(file.Fd()), []byte(strings.Repeat("X", 128<<10)), 0)
	r.ok(os.Remove(filepath.Join(scratch, "filler")))
	r.ok(file.Close())
	if count <= 0 {
		r.holds(file.Name(), "head")
	} else {
		r.holds(file.Name(), strings.Repeat("X", count))
	}
}

func TestAnAllocationThatFailsGrowsNothing(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", ""))
	r.smallScratch()
	file := r.openWith(here.path("f"), os.O_WRONLY|os.O_APPEND)
	must(file.WriteString("mine"))
	r.want(unix.Fallocate(int(file.Fd()), 0, 0, 2<<20), syscall.ENOSPC)
	r.appendTo(there.path("f"), "theirs ")
	r.ok(file.Close())
	r.holds(there.path("f"), "theirs mine")
}
