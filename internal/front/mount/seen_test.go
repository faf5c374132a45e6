package mount

import (
	"errors"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestWritingBackWhatWasReadUndoesNoOtherMountsSave(t *testing.T) {
	old := strings.Repeat(".", 4*page)
	const theirsAt = page + 50
	record := func(file *os.File) error { return writingAt("A"+old[:199], page-100)(file) }
	header := writingAt("H", 0)
	nothing := func(*os.File) error { return nil }
	for name, c := range map[string]struct{ before, after func(*os.File) error }{
		"a write in two parts": {nothing, record},
		"a second write":       {nothing, func(file *os.File) error { return errors.Join(header(file), record(file)) }},
		"a truncation":         {nothing, func(file *os.File) error { return errors.Join(header(file), file.Truncate(page)) }},
		"after a merge":        {header, record},
		"after another's read": {header, func(file *os.File) error {
			must(os.ReadFile(file.Name()))
			return record(file)
		}},
		"after a sync": {header, func(file *os.File) error { return errors.Join(file.Sync(), record(file)) }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(here.write("f", old))
			file := r.open(here.path("f"))
			readAt(file, page-100, 200)
			r.ok(c.before(file))
			r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("theirs", theirsAt)))
			must(os.Stat(here.path("f")))
			r.want(errors.Join(c.after(file), file.Close()), syscall.ESTALE)
			if got := readAt(r.open(there.path("f")), theirsAt, 6); got != "theirs" {
				t.Errorf("the other mount's bytes are now %q", got)
			}
		})
	}
}

func TestADescriptorMayChangeWhatItHasReadAgain(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "0123"))
	file := r.open(here.path("f"))
	readAt(file, 0, 4)
	r.ok(writingAt("a", 0)(file))
	r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("X", 2)))
	r.ok(file.Sync())
	r.want(writingAt("b", 2)(file), syscall.ESTALE)
	readAt(file, 0, 4)
	r.ok(writingAt("b", 2)(file))
	r.ok(file.Close())
	r.holds(there.path("f"), "a1b3")
}

func TestErasingWhatAnotherMountAppendedIsDoneOrRefused(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for want, erase := range map[string]func(*os.File) error{
		"":    func(file *os.File) error { return file.Truncate(0) },
		"sec": func(file *os.File) error { return file.Truncate(3) },
		"\x00\x00cret": func(file *os.File) error {
			return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 2)
		},
	} {
		for _, access := range []int{os.O_WRONLY, os.O_RDWR} {
			r.ok(here.write("f", ""))
			file := r.openWith(here.path("f"), access)
			r.appendTo(there.path("f"), "secret")
			r.want(erase(file), syscall.ESTALE)
			r.ok(flock(file, unix.LOCK_EX))
			r.ok(errors.Join(erase(file), file.Close()))
			r.holds(there.path("f"), want)
			r.ok(os.Remove(here.path("f")))
		}
	}
}

func TestStatShowsAnotherMountsSaveBesideUnsavedWrites(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("log", ""))
	must(r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND).WriteString("mine"))
	r.appendTo(there.path("log"), "theirs")
	if size := must(os.Stat(here.path("log"))).Size(); size != 10 {
		t.Errorf("it has %d bytes", size)
	}
	r.holds(there.path("log"), "theirs")
}

func TestAFollowerIsToldThatLinesItHasReadHaveMoved(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("log", "first "))
	follower, idle := r.openWith(here.path("log"), os.O_RDONLY), r.openWith(here.path("log"), os.O_RDONLY)
	log := r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND)
	must(log.WriteString("mine "))
	must(io.ReadAll(follower))
	r.appendTo(there.path("log"), "theirs ")
	r.ok(log.Close())
	_, err := io.ReadAll(follower)
	r.want(err, syscall.ESTALE)
	for _, reader := range []*os.File{idle, follower} {
		if got := readAt(reader, 0, 100); got != "first theirs mine " {
			t.Errorf("from the start it reads %q", got)
		}
	}
}

func TestAnotherDescriptorsConflictLetsNoWriteUndoTheWinner(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "0123"))
	file, loser := r.open(here.path("f")), r.open(here.path("f"))
	old := readAt(file, 0, 4)
	r.ok(writingAt("a", 1)(loser))
	r.ok(there.write("f", "0X23"))
	r.want(loser.Close(), syscall.ESTALE)
	r.want(errors.Join(writingAt(old, 0)(file), file.Close()), syscall.ESTALE)
	r.holds(there.path("f"), "0X23")
}

func TestAReadAtTheEndMovesNoLineThatItsDescriptorHasRead(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("log", "first "))
	must(r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND).WriteString("mine "))
	reader := r.openWith(here.path("log"), os.O_RDONLY)
	must(io.ReadAll(reader))
	r.appendTo(there.path("log"), "theirs ")
	rest, err := io.ReadAll(reader)
	if err != nil || len(rest) > 0 {
		t.Fatalf("at the end it reads %q, with the error %v", rest, err)
	}
	if end := must(reader.Seek(0, io.SeekEnd)); end != int64(len("first theirs mine ")) {
		t.Errorf("a seek finds the end at %d", end)
	}
}

func TestACopyFromBeforeMovedLinesIsNotRefused(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for name, c := range map[string]struct {
		first  string
		offset *int64
	}{"by position": {"first ", nil}, "by offset": {strings.Repeat(".", page), new(int64)}} {
		r.ok(here.write(name, c.first))
		idle := r.openWith(here.path(name), os.O_RDONLY)
		log := r.openWith(here.path(name), os.O_WRONLY|os.O_APPEND)
		must(log.WriteString("mine "))
		must(os.ReadFile(here.path(name)))
		r.appendTo(there.path(name), "theirs ")
		r.ok(log.Close())
		copied := r.openWith(t.TempDir()+"/copy", os.O_RDWR|os.O_CREATE)
		_, err := unix.Sendfile(int(copied.Fd()), int(idle.Fd()), c.offset, 2*page)
		r.ok(err)
		if got := readAt(copied, 0, 2*page); got != c.first+"theirs mine " {
			t.Errorf("%s it copies %q", name, got)
		}
	}
}
