package mount

import (
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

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

func TestAnotherOpenLeavesAReaderItsVersion(t *testing.T) {
	for _, newer := range []string{"NEW", "THE NEW TEXT", "THE NEW AND LONGER TEXT"} {
		r := newRig(t)
		here, there := r.mount(), r.mount()
		r.ok(there.write("f", "the old text"))
		reader := r.openWith(here.path("f"), os.O_RDONLY)
		must(reader.Read(make([]byte, 4)))
		r.ok(there.write("f", newer))
		r.collect()
		r.holds(here.path("f"), newer)
		if rest := string(must(io.ReadAll(reader))); rest != "old text" {
			t.Errorf("beside %q, the reader went on with %q", newer, rest)
		}
		if again := readAt(reader, 0, 100); again != newer {
			t.Errorf("the reader began again, and got %q for %q", again, newer)
		}
	}
}

func TestAReaderFollowsAppendsLocksAndItsOwnMachine(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "one"))
	reader := r.openWith(here.path("f"), os.O_RDONLY)
	expect := func(want string) {
		t.Helper()
		if got := readAt(reader, 1, 100); got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
	expect("ne")
	r.appendTo(there.path("f"), " two")
	expect("ne two")
	r.ok(there.write("f", "three"))
	expect("ne two")
	r.ok(flock(reader, unix.LOCK_SH))
	expect("hree")
	r.ok(flock(reader, unix.LOCK_UN))
	r.ok(there.write("f", "four"))
	expect("hree")
	r.appendTo(here.path("f"), " five")
	expect("our five")
}
