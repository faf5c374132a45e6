package mount

import (
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAReaderNeverReadsOnIntoAnotherVersion(t *testing.T) {
	old, newer := strings.Repeat("1", 4*page), strings.Repeat("2", 4*page)
	for name, move := range map[string]func(r *rig, earlier *os.File){
		"a lock":  func(r *rig, earlier *os.File) { r.ok(flock(r.openWith(earlier.Name(), os.O_RDONLY), unix.LOCK_SH)) },
		"a write": func(r *rig, earlier *os.File) { r.ok(writingAt("2", 0)(r.open(earlier.Name()))) },
		"an open": func(r *rig, earlier *os.File) { r.openWith(fmt.Sprint("/proc/self/fd/", earlier.Fd()), os.O_RDONLY) },
		"a lock and a read of the same pages": func(r *rig, earlier *os.File) {
			r.ok(flock(earlier, unix.LOCK_SH))
			must(io.ReadAll(earlier))
			r.ok(earlier.Close())
			must(io.ReadAll(r.openWith(earlier.Name(), os.O_RDONLY)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(here.write("f", old))
			reader, earlier := r.openWith(here.path("f"), os.O_RDONLY), r.openWith(here.path("f"), os.O_RDONLY)
			must(reader.Read(make([]byte, page)))
			r.ok(there.write("f", newer))
			move(r, earlier)
			_, err := reader.Read(make([]byte, page))
			r.want(err, syscall.ESTALE)
			must(reader.Seek(10, io.SeekStart))
			if string(must(io.ReadAll(reader))) != newer[10:] {
				t.Error("after a seek it does not read the newer version")
			}
		})
	}
}

func TestAReaderReadsOnIfWhatItHasReadIsUnchanged(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "one two"))
	reader := r.openWith(here.path("f"), os.O_RDONLY)
	must(reader.Read(make([]byte, 4)))
	r.ok(there.write("f", "one TWO"))
	r.ok(flock(r.open(here.path("f")), unix.LOCK_SH))
	if rest := string(must(io.ReadAll(reader))); rest != "TWO" {
		t.Errorf("it reads %q", rest)
	}
}

func TestAReaderReadsOnBesideWritersInPlaceOnBothMachines(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "one two"))
	reader := r.openWith(here.path("f"), os.O_RDONLY)
	must(reader.Read(make([]byte, 4)))
	r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("ONE", 0)))
	r.ok(useFile(here.path("f"), os.O_WRONLY, writingAt("TWO", 4)))
	if rest := string(must(io.ReadAll(reader))); rest != "TWO" {
		t.Errorf("it reads %q", rest)
	}
}

func TestOnlyAReaderThatWaitsAtTheEndFollowsARewrittenLog(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for polls, want := range []error{syscall.ESTALE, syscall.ESTALE, nil} {
		name := fmt.Sprint(polls)
		r.ok(here.write(name, "old"))
		reader := r.openWith(here.path(name), os.O_RDONLY)
		must(reader.Read(make([]byte, 3)))
		for range polls {
			must(reader.Stat())
		}
		r.ok(there.write(name, ""))
		r.appendTo(here.path(name), "new line")
		_, err := reader.Read(make([]byte, 10))
		r.want(err, want)
	}
}
