package mount

import (
	"io"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAReaderOfABusyLogFinishesTheDraftThatItBegan(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	log := r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE)
	must(log.WriteString("a1 "))
	r.appendTo(there.path("log"), "b1 ")
	r.ok(log.Sync())
	reader, follower := r.openWith(log.Name(), os.O_RDONLY), r.openWith(log.Name(), os.O_RDONLY)
	must(io.ReadAll(follower))
	r.appendTo(there.path("log"), "b2 ")
	if more := string(must(io.ReadAll(follower))); more != "b2 " {
		t.Errorf("a follower reads on with %q", more)
	}

	must(log.WriteString("a2 "))
	must(io.ReadFull(reader, make([]byte, len("b1 a1 b2 a"))))
	r.appendTo(there.path("log"), "b3 ")
	r.ok(log.Sync())
	if rest, err := io.ReadAll(reader); err != nil || string(rest) != "2 " {
		t.Fatalf("it reads on with %q, %v", rest, err)
	}
	must(io.ReadAll(reader))
	_, err := io.ReadAll(reader)
	r.want(err, syscall.ESTALE)
	if got := readAt(reader, 0, 100); got != "b1 a1 b2 b3 a2 " {
		t.Errorf("from the start it reads %q", got)
	}
}

func TestLookingForAHoleDoesNotHideThatLinesHaveMoved(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	log := r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE)
	must(log.WriteString("mine "))
	reader := r.openWith(log.Name(), os.O_RDONLY)
	position := int64(len(must(io.ReadAll(reader))))
	r.appendTo(there.path("log"), "theirs ")
	r.ok(log.Sync())
	must(reader.Seek(position, unix.SEEK_HOLE)) // as grep does
	must(reader.Seek(position, io.SeekStart))
	_, err := io.ReadAll(reader)
	r.want(err, syscall.ESTALE)
}
