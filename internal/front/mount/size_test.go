package mount

import (
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/front/mount/mounttest"
)

func TestGrowingAMappedFileUndoesNoWriteToItsNewEnd(t *testing.T) {
	const records = 400
	r := newRig(t)
	here, there := r.mount(), r.mount()
	record := strings.Repeat("x", 100)
	mapping := r.mapper(r.open(here.path("f")))
	r.ok(mapping.mmap(records * len(record)))
	for i := range records {
		r.ok(mapping.order("grow", (i+1)*len(record), record))
	}
	r.ok(mapping.sync())
	if kept := strings.Count(string(must(os.ReadFile(there.path("f")))), "x"); kept != records*len(record) {
		t.Errorf("%d bytes were lost", records*len(record)-kept)
	}
}

func TestASeekFromTheEndFollowsAnotherMountsTruncation(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for name, heading := range map[string]string{"plain": "", "under another descriptor's lock": "heading "} {
		r.ok(here.write(name, strings.Repeat("o", 9000)))
		file := r.openWith(here.path(name), os.O_WRONLY)
		r.ok(os.Truncate(there.path(name), 0))
		if heading != "" {
			other := r.openWith(here.path(name), os.O_WRONLY|os.O_APPEND)
			r.ok(flock(other, unix.LOCK_EX))
			must(other.WriteString(heading))
		}
		if end := must(file.Seek(0, io.SeekEnd)); end != int64(len(heading)) {
			t.Fatalf("%s: the end is at %d", name, end)
		}
		must(file.WriteString("line"))
		r.ok(file.Close())
		r.holds(there.path(name), heading+"line")
	}
}

func TestAFileThatHasGrownOpensOnACoveredMount(t *testing.T) {
	mounttest.NeedRoot(t, "to cover a mount")
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "old"))
	root := r.openWith(here.dir, unix.O_PATH)
	r.ok(unix.Mount("cover", here.dir, "tmpfs", 0, ""))
	defer func() { r.ok(unix.Unmount(here.dir, unix.MNT_DETACH)) }()
	r.appendTo(there.path("f"), " and new")
	file := os.NewFile(uintptr(must(unix.Openat(int(root.Fd()), "f", unix.O_RDONLY|unix.O_CLOEXEC, 0))), "f")
	defer file.Close()
	if got := must(copyRest(file, t.TempDir()+"/copy", copiers["sendfile"])); got != "old and new" {
		t.Errorf("it sent %q", got)
	}
}
