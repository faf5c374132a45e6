package mount

import (
	"os"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The test plays the kernel, which reads a page before it has the size, and writes it back once it has.
func TestTheKernelsZerosBeyondAFormerEndAreNotSaved(t *testing.T) {
	for name, c := range map[string]struct {
		writtenBack, saved string
		failure            error
	}{
		"cut":             {"HEAD\x00\x00\x00\x00", "HEADtail", nil},
		"cut and written": {"HEAD\x00X\x00\x00", "headtail", syscall.ESTALE},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mount(), r.mount()
			r.ok(there.write("f", "head"))
			file := r.openWith(here.path("f"), os.O_RDWR)
			number := here.lastHandle()
			h := here.fs.handles.get(number)
			r.appendTo(there.path("f"), "tail")
			r.ok(here.fs.refresh(h.node))
			here.fs.followAppends(h.view)
			here.fs.Read(nil, &fuse.ReadIn{Fh: number, Size: page}, make([]byte, page))
			here.fs.writePages(h, []byte(c.writtenBack), 0)
			r.want(file.Sync(), c.failure)
			r.holds(there.path("f"), c.saved)
		})
	}
}

func TestAMappingCanZeroWhatHasJustBeenAppended(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	want := "head"
	r.ok(there.write("f", want))
	file := r.openWith(here.path("f"), os.O_RDWR)
	mapping := r.mapper(file)
	r.ok(mapping.mmap(page))
	for _, appender := range []*Mount{here, there, here, there} {
		r.ok(mapping.order("expect", 0, "head"))
		r.appendTo(appender.path("f"), "tail")
		must(file.Stat())
		r.ok(mapping.order("zero", len(want), "tail"))
		r.ok(mapping.sync())
		want += "\x00\x00\x00\x00"
		r.holds(there.path("f"), want)
	}
}
