package mount

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/front/mount/mounttest"
)

func TestAnotherProcessesLockTearsNoMappingAndNoReadByOffset(t *testing.T) {
	for _, flags := range []int{os.O_TRUNC, 0} {
		for _, mode := range []string{"-s", "-x"} {
			t.Run(fmt.Sprint(flags, mode), func(t *testing.T) { lockBesideReaders(t, flags, mode) })
		}
	}
}

// lockBesideReaders has another mount open a file with some flags and write all of it. The mode is an option of flock(1).
func lockBesideReaders(t *testing.T, flags int, mode string) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	begin := func(name string) *os.File {
		r.ok(there.write(name, strings.Repeat("1", 2*page)))
		return r.openWith(here.path(name), os.O_RDONLY)
	}
	rewriteAndLock := func(name string, inherited ...*os.File) {
		r.ok(useFile(there.path(name), os.O_WRONLY|flags, writing(strings.Repeat("2", 2*page))))
		locker := exec.Command("sh", "-c", `exec 8<"$0" 9<"$0"; flock $1 9`, here.path(name), mode)
		locker.ExtraFiles = inherited
		r.ok(locker.Run())
	}
	file := begin("read")
	readAt(file, 0, page)
	rewriteAndLock("read")
	r.want(failureOfReadAt(file, page), syscall.ESTALE)

	file = begin("mapped")
	pages := must(unix.Mmap(int(file.Fd()), 0, 2*page, unix.PROT_READ, unix.MAP_SHARED))
	defer unix.Munmap(pages)
	copied := r.openWith(t.TempDir()+"/copy", os.O_RDWR|os.O_CREATE)
	must(copied.Write(pages[:1])) // a fault in Go's own code could stop the mount
	rewriteAndLock("mapped")
	must(copied.Write(pages[page:][:1]))
	rewriteAndLock("mapped", file)
	must(copied.Write(pages[:1]))
	r.holds(copied.Name(), "112")
}

func TestALockedFileThatAWriterHasMappedOpensOnlyByName(t *testing.T) {
	eachLock(t, func(r *rig, writer *os.File, lock func()) {
		defer unix.Munmap(must(unix.Mmap(int(writer.Fd()), 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)))
		lock()
		_, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", writer.Fd()))
		r.want(err, syscall.ESTALE)
		must(os.ReadFile(writer.Name()))
	})
}

func TestALockTearsNoMappingOfAChildOfTheOpener(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", strings.Repeat("1", 2*page)))
	mapping := r.mapper(r.openWith(here.path("f"), os.O_RDONLY))
	r.ok(mapping.mmap(2 * page))
	r.ok(mapping.order("expect", 0, "1"))
	r.ok(there.write("f", strings.Repeat("2", 2*page)))
	r.ok(exec.Command("flock", "-s", here.path("f"), "true").Run())
	r.ok(mapping.order("expect", page, "1"))
}

func TestALockerThatMapsTheNewerVersionTearsNoMappingOfTheOlder(t *testing.T) {
	mounttest.NeedRoot(t, "to see which version a mapping is of")
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(there.write("f", strings.Repeat("1", 2*page)))
	mapping := r.mapper(r.open(os.DevNull))
	r.ok(mapping.order("drop", 0, "-"))
	r.ok(mapping.order("openToRead", 0, here.path("f")))
	r.ok(mapping.mmap(2 * page))
	r.ok(mapping.order("expect", 0, "1"))
	r.ok(there.write("f", strings.Repeat("2", 2*page)))
	locker := r.openWith(here.path("f"), os.O_RDONLY)
	defer unix.Munmap(must(unix.Mmap(int(locker.Fd()), 0, page, unix.PROT_READ, unix.MAP_SHARED)))
	r.ok(flock(locker, syscall.LOCK_SH))
	r.ok(mapping.order("expect", page, "1"))
}
