package hugepage

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyAHeapThatIsAboutToGrowIsGivenPages(t *testing.T) {
	const mib = 1 << 20
	r := &reservation{bytes: 1000 * mib, otherBytes: 100 * mib}
	for name, c := range map[string]struct{ held, goal, allocated, want int64 }{
		"idle":                       {held: 300, goal: 900, allocated: 0, want: 0},
		"growing":                    {held: 300, goal: 900, allocated: 10, want: 100},
		"near its goal":              {held: 980, goal: 900, allocated: 10, want: 20},
		"past its goal":              {held: 900, goal: 500, allocated: 10, want: 0},
		"near the reservation's end": {held: 1090, goal: 5000, allocated: 10, want: 10},
		"past the reservation":       {held: 2000, goal: 5000, allocated: 10, want: 0},
	} {
		from, to := r.neededNext(heap{}, heap{heldBytes: c.held * mib, goalBytes: c.goal * mib, allocatedBytes: c.allocated * mib})
		if from != c.held*mib-r.otherBytes || max(to-from, 0) != c.want*mib {
			t.Errorf("%s: it needs the MiB from %d to %d, and should need %d at its end", name, from/mib, to/mib, c.want)
		}
	}
}

func TestFetchingMakesPagesResidentAndChangesNoByte(t *testing.T) {
	space, err := unix.Mmap(-1, 0, 2*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(space)
	space[0] = 7
	r := &reservation{start: uintptr(unsafe.Pointer(&space[0]))}
	err = r.fetch(0, int64(len(space)))
	if err == unix.EINVAL {
		t.Skip("this kernel cannot fetch pages")
	}
	if err != nil {
		t.Fatal(err)
	}
	resident := make([]byte, len(space)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, r.start, uintptr(len(space)), uintptr(unsafe.Pointer(&resident[0])))
	if errno != 0 {
		t.Fatal(errno)
	}
	if resident[len(resident)-1]&1 == 0 {
		t.Error("the last page is not resident")
	}
	if space[0] != 7 {
		t.Error("a page that was in use has changed")
	}
}
