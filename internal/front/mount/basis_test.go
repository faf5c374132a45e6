package mount

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNothingThatOthersDoLetsADescriptorUndoASave(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	type theirs struct {
		flags, at  int
		text, want string
	}
	for how, save := range map[string]theirs{
		"append": {0, 4, "XY", "0123XY"}, "change": {0, 2, "XY", "01XY"}, "same": {0, 2, "23", "0123"}, "rewrite": {os.O_TRUNC, 0, "0123XY", "0123XY"},
	} {
		for event, happen := range map[string]func(neighbour *os.File, save func()){
			"stat":    func(n *os.File, save func()) { save(); must(os.Stat(n.Name())); must(n.Stat()) },
			"collect": func(n *os.File, save func()) { save(); must(os.Stat(n.Name())); r.collect() },
			"merge":   func(n *os.File, save func()) { r.ok(n.Truncate(4)); save(); r.ok(n.Sync()) },
			"conflict": func(n *os.File, save func()) {
				r.ok(n.Truncate(1))
				save()
				r.want(n.Sync(), syscall.ESTALE)
			},
			"lost cut": func(n *os.File, save func()) {
				save()
				emptier := r.openWith(n.Name(), os.O_WRONLY|os.O_TRUNC)
				r.ok(useFile(strings.Replace(n.Name(), here.dir, there.dir, 1), os.O_WRONLY, writingAt("1", 1)))
				r.want(emptier.Close(), syscall.ESTALE)
			},
		} {
			for _, access := range []int{os.O_WRONLY, os.O_RDWR} {
				name := fmt.Sprint(how, ",", event, ",", access)
				r.ok(here.write(name, "0123"))
				file := r.openWith(here.path(name), access)
				happen(r.openWith(here.path(name), os.O_WRONLY), func() {
					r.ok(useFile(there.path(name), os.O_WRONLY|save.flags, writingAt(save.text, save.at)))
				})
				for _, err := range []error{file.Truncate(0), file.Truncate(0), writingAt("!", save.at)(file), file.Truncate(3)} {
					if !errors.Is(err, syscall.ESTALE) {
						t.Fatalf("%s: a change gave %v", name, err)
					}
				}
				r.ok(flock(file, unix.LOCK_EX))
				r.holds(there.path(name), save.want)
				r.ok(errors.Join(writingAt("!", save.at)(file), file.Close()))
			}
		}
	}
}

func TestADescriptorThatOnlyWritesGoesOnBesideAnotherMountsSaves(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "0123"))
	file, log := r.openWith(here.path("f"), os.O_WRONLY), r.openWith(here.path("f"), os.O_WRONLY|os.O_APPEND)
	for at := range 3 {
		r.appendTo(there.path("f"), "T")
		r.collect()
		must(os.Stat(here.path("f")))
		r.ok(errors.Join(writingAt("w", at)(file), writing("a")(log), file.Sync()))
	}
	r.holds(there.path("f"), "www3TaTaTa")
}

func TestAReaderNeverReadsOnFromADraftIntoARewrite(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for flags, outcome := range map[int]error{os.O_APPEND: nil, 0: syscall.ESTALE} {
		name := fmt.Sprint(flags)
		r.ok(here.write(name, strings.Repeat("1", 4*page)))
		reader, byOffset := r.openWith(here.path(name), os.O_RDONLY), r.openWith(here.path(name), os.O_RDONLY)
		neighbour := r.openWith(here.path(name), os.O_WRONLY|flags)
		must(reader.Read(make([]byte, page)))
		readAt(byOffset, 0, page)
		must(neighbour.WriteString("1"))
		r.ok(there.write(name, strings.Repeat("2", 4*page)))
		r.want(neighbour.Close(), outcome)
		_, err := reader.Read(make([]byte, page))
		r.want(err, syscall.ESTALE)
		r.want(failureOfReadAt(byOffset, page), syscall.ESTALE)
	}
}

func TestASyncFreesOnlyADescriptorThatHasMovedOn(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for at, outcome := range map[int]error{2: syscall.ESTALE, 4: nil} {
		name := fmt.Sprint(at)
		r.ok(there.write(name, "0123"))
		file := r.open(here.path(name))
		r.ok(useFile(there.path(name), os.O_WRONLY, writingAt("X", at)))
		must(file.Stat())
		for range 2 {
			r.ok(file.Sync())
			r.want(writingAt("!", at)(file), outcome)
			must(os.ReadFile(file.Name()))
		}
	}
}

func TestARewriteInStepsIsOneRewrite(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	rewrite := func() {
		r.ok(there.write("f", "AAAA"))
		r.appendTo(there.path("f"), "BBBB")
		must(os.Stat(here.path("f")))
	}
	r.ok(errors.Join(there.write("f", ""), os.Truncate(there.path("f"), 8)))
	writer := r.open(here.path("f"))
	rewrite()
	r.want(writingAt("!", 6)(writer), syscall.ESTALE)

	r.ok(there.write("f", "01234567"))
	reader := r.openWith(here.path("f"), os.O_RDONLY)
	readAt(reader, 0, 4)
	rewrite()
	r.ok(exec.Command("flock", "-s", here.path("f"), "true").Run())
	r.want(failureOfReadAt(reader, 4), syscall.ESTALE)
}

func TestADescriptorThatOnlyWritesGoesByTheReadsOfItsProcess(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for name, happen := range map[string]func(file *os.File, save func()){
		"beside an idle reader": func(file *os.File, save func()) {
			r.openWith(file.Name(), os.O_RDONLY)
			save()
		},
		"after a child's write": func(file *os.File, save func()) {
			child := exec.Command("printf", "0")
			child.Stdout = file
			r.ok(child.Run())
			save()
		},
		"after a read and a merge": func(file *os.File, save func()) {
			r.holds(file.Name(), "0123")
			r.ok(writingAt("0", 0)(file))
			save()
			r.ok(file.Sync())
		},
	} {
		r.ok(there.write(name, "0123"))
		file := r.openWith(here.path(name), os.O_WRONLY)
		happen(file, func() { r.ok(useFile(there.path(name), os.O_WRONLY, writingAt("X", 2))) })
		must(exec.Command("cat", file.Name()).Output())
		if err := writingAt("!", 2)(file); !errors.Is(err, syscall.ESTALE) {
			t.Errorf("%s, a stranger's read lets a write give %v", name, err)
		}
		must(os.ReadFile(file.Name()))
		if err := errors.Join(writingAt("!", 2)(file), file.Close()); err != nil {
			t.Errorf("%s, its process's read leaves it with %v", name, err)
		}
	}
}

func TestASyncDoesNotForgetAReadFromAStrangersPages(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "0123"))
	writer, reader := r.openWith(here.path("f"), os.O_WRONLY), r.openWith(here.path("f"), os.O_RDONLY)
	must(exec.Command("cat", here.path("f")).Output())
	readAt(reader, 0, 4)
	r.ok(writingAt("0", 0)(writer))
	r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("X", 2)))
	r.ok(writer.Sync())
	r.want(writingAt("!", 2)(writer), syscall.ESTALE)
}

func TestAReadDoesNotGoThroughAllDescriptorsOfItsProcess(t *testing.T) {
	const descriptors = 500
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "0123"))
	child := exec.Command("printf", "0")
	child.Stdout = r.openWith(here.path("f"), os.O_WRONLY)
	r.ok(child.Run())
	for range descriptors {
		r.open(os.DevNull)
	}
	r.openWith(here.path("f"), os.O_RDONLY)
	handles := here.fs.handles.all()
	reader, writer := handles[slices.IndexFunc(handles, (*handle).reads)], handles[slices.IndexFunc(handles, (*handle).writes)]
	allocations := testing.AllocsPerRun(200, func() {
		writer.node.mu.Lock()
		writer.unseen.Cover(lastByteOf(4))
		writer.node.mu.Unlock()
		here.fs.noteRead(reader, lastByteOf(4), 0)
	})
	if allocations >= descriptors {
		t.Errorf("a read makes %v allocations beside %d descriptors", allocations, descriptors)
	}
}

func TestAStrangersOwnDescriptorFreesNoOther(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "0123"))
	file := r.openWith(here.path("f"), os.O_WRONLY)
	child := exec.Command("printf", "0")
	child.Stdout = file
	r.ok(child.Run())
	r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("X", 2)))
	must(exec.Command("sh", "-c", `cat "$0" 3>>"$0"`, file.Name()).Output())
	r.want(writingAt("!", 2)(file), syscall.ESTALE)
}

func TestItsOpenersReadFreesADescriptorBesideOthersThatOnlyWrite(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", "0123"))
	file := r.openWith(here.path("f"), os.O_WRONLY)
	r.openWith(here.path("f"), os.O_WRONLY)
	child := exec.Command("printf", "0")
	child.Stdout = file
	r.ok(child.Run())
	r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("X", 2)))
	r.holds(file.Name(), "01X3")
	r.ok(writingAt("!", 2)(file))
}
