package mount

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// These tests never stat a file on the mount that they are about, since that would give the kernel its size.

func (r *rig) openWith(path string, flags int) *os.File {
	file := os.NewFile(uintptr(must(unix.Open(path, flags|unix.O_CLOEXEC, 0))), path)
	r.Cleanup(func() { file.Close() })
	return file
}

func (r *rig) appendTo(path, text string) {
	file := r.openWith(path, os.O_WRONLY|os.O_APPEND)
	must(file.WriteString(text))
	r.ok(file.Close())
}

func appendByFlag(file *os.File, text string) error {
	_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte(text)}, 0, unix.RWF_APPEND)
	return err
}

func readAt(file *os.File, offset, length int64) string {
	return string(must(io.ReadAll(io.NewSectionReader(file, offset, length))))
}

func TestAMappingWritesBeyondTheSizeFromBeforeItsLock(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "old"))
	file := r.openWith(here.path("f"), os.O_RDWR)
	mapping := r.mapper(file)
	r.appendTo(there.path("f"), " and theirs")
	r.ok(flock(file, unix.LOCK_EX))
	r.ok(mapping.mmap(page))
	r.ok(mapping.write(4, "AND"))
	r.ok(mapping.sync())
	r.holds(there.path("f"), "old AND theirs")
}

func TestAnAppendUnderALockFollowsTheOtherMountsRecord(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	old, theirs, mine := strings.Repeat("0", page), strings.Repeat("T", page), strings.Repeat("M", page)
	r.ok(here.write("f", old))
	file := r.openWith(here.path("f"), os.O_RDWR|os.O_APPEND)
	mapping := r.mapper(file)
	r.appendTo(there.path("f"), theirs)
	r.ok(flock(file, unix.LOCK_EX))
	must(file.WriteString(mine))
	if end, seen := must(file.Seek(0, io.SeekCurrent)), readAt(file, page, 4); end != 3*page || seen != "TTTT" {
		t.Fatalf("the append ended at %d, and the other mount's record reads %q", end, seen)
	}
	r.ok(mapping.mmap(2 * page))
	r.ok(mapping.write(page, "*"))
	r.ok(mapping.sync())
	r.holds(there.path("f"), old+"*"+theirs[1:]+mine)
}

func TestAnAppendByFlagFollowsWhatTheMountHasSeen(t *testing.T) {
	for name, refresh := range map[string]func(*rig, *os.File){
		"lock":  func(r *rig, file *os.File) { r.ok(flock(file, unix.LOCK_EX)) },
		"fsync": func(r *rig, file *os.File) { r.ok(file.Sync()) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(here.write("f", "old "))
			file := r.openWith(here.path("f"), os.O_RDWR)
			must(file.WriteString("O"))
			r.appendTo(there.path("f"), "theirs ")
			refresh(r, file)
			r.ok(appendByFlag(file, "mine"))
			r.ok(file.Close())
			r.holds(there.path("f"), "Old theirs mine")
		})
	}
}

func TestAnAppendByFlagOverwritesNothingAfterACollection(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "old "))
	file := r.openWith(here.path("f"), os.O_RDWR)
	r.appendTo(there.path("f"), "theirs ")
	r.collect() // the write can then start only from the newer contents
	r.want(appendByFlag(file, "mine"), unix.ESTALE)
	r.ok(file.Close())
	r.holds(there.path("f"), "old theirs ")
}

func TestSendfileSendsAllThatAnOpenFound(t *testing.T) {
	r := newRig(t)
	cached, there := r.mountAs(gatewaytest.Admin, time.Hour), r.mount()
	r.ok(there.write("f", "old"))
	must(os.Stat(cached.path("f")))
	r.ok(there.write("f", "new and longer"))
	sink := must(os.CreateTemp(t.TempDir(), ""))
	defer sink.Close()
	source := must(unix.Open(cached.path("f"), unix.O_RDONLY, 0))
	defer unix.Close(source)
	must(unix.Sendfile(int(sink.Fd()), source, nil, 100))
	r.holds(sink.Name(), "new and longer")
}

// TestAppendsAfterAnotherMountsTruncationLeaveNoFalsePages has the kernel put them at its own, later offset.
func TestAppendsAfterAnotherMountsTruncationLeaveNoFalsePages(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", strings.Repeat("0", page)))
	file := r.openWith(here.path("f"), os.O_RDWR|os.O_APPEND)
	r.ok(os.Truncate(there.path("f"), 0))
	r.ok(flock(file, unix.LOCK_EX))
	records := strings.Repeat("A", page) + strings.Repeat("B", page)
	must(file.WriteString(records))
	must(file.WriteString("part of a page"))
	gatewaytest.Eventually(t, "the second record reads as it was written", func() bool { return readAt(file, page, 1) == "B" })
	r.ok(file.Close())
	r.holds(there.path("f"), records+"part of a page")
}
