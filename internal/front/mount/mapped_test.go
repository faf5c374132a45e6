package mount

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAMergeDropsNoMappedWriteToAnotherPage(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	dots := strings.Repeat(".", page-1)
	r.ok(here.write("f", strings.Repeat(".", 3*page)))
	file := r.open(here.path("f"))
	mapping := r.mapper(file)
	r.ok(mapping.mmap(3 * page))
	r.ok(writingAt("A", 0)(file))
	r.ok(mapping.write(page, "M"))
	r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("B", 2*page)))
	r.ok(lockRange(file, unix.F_WRLCK, 0, 10))
	r.ok(file.Sync())
	r.holds(there.path("f"), "A"+dots+"M"+dots+"B"+dots)
}

func TestMappingsOfTwoViewsShareTheirPages(t *testing.T) {
	r := newRig(t)
	files, there := twoViews(r, 1)
	mappings := []mapper{r.mapper(files[0]), r.mapper(files[1])}
	for _, mapping := range mappings {
		r.ok(mapping.mmap(page))
	}
	const text = "abcdef"
	for i := range text {
		r.ok(mappings[i%2].write(i, text[i:i+1]))
		r.ok(mappings[1-i%2].order("expect", 0, text[:i+1]))
	}
	for _, mapping := range mappings {
		r.ok(mapping.sync())
	}
	r.holds(there.path("f"), text+strings.Repeat(".", page-len(text)))
}

func TestMappingsOnTwoMountsShareAPageUnderLocksOnRanges(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", "........"))
	files := []*os.File{r.open(here.path("f")), r.open(there.path("f"))}
	mappings := []mapper{r.mapper(files[0]), r.mapper(files[1])}
	for i, text := range []string{"mine", "ours"} {
		r.ok(mappings[i].mmap(page))
		r.ok(lockRange(files[i], unix.F_WRLCK, int64(4*i), 4))
		r.ok(mappings[i].write(4*i, text))
	}
	for i, file := range files {
		r.ok(mappings[i].order("unmap", 0, "-")) // older kernels do not wait for the page
		r.ok(lockRange(file, unix.F_UNLCK, 0, 0))
	}
	r.holds(r.mount().path("f"), "mineours")
}

// failedMapping has had a conflict over the first byte of the file f, which holds "B...".
func (r *rig) failedMapping(here, there *Mount) (*os.File, mapper) {
	r.ok(here.write("f", "...."))
	file := r.open(here.path("f"))
	mapping := r.mapper(file)
	r.ok(mapping.mmap(page))
	r.ok(mapping.write(0, "A"))
	r.ok(useFile(there.path("f"), os.O_WRONLY, writingAt("B", 0)))
	r.want(mapping.sync(), syscall.ESTALE)
	return file, mapping
}

func TestAFailedMappingDropsNobodyElsesWrites(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	_, mapping := r.failedMapping(here, there)
	for _, access := range []int{os.O_WRONLY, os.O_WRONLY, os.O_RDWR} {
		log := r.openWith(here.path("f"), access|os.O_APPEND)
		must(log.WriteString(" line"))
		r.ok(mapping.write(0, "A"))
		r.ok(log.Close())
	}
	r.holds(there.path("f"), "B... line line line")
	r.want(mapping.sync(), syscall.ESTALE)
}

func TestAFailedMappingGetsNoLockToWriteUnder(t *testing.T) {
	r := newRig(t)
	file, _ := r.failedMapping(r.mount(), r.mount())
	r.want(lockRange(file, unix.F_WRLCK, 0, 1), syscall.ESTALE)
}

func TestForgettingOldPagesLosesNoMappedWrite(t *testing.T) {
	const pages = 300
	r := newRig(t)
	here, there := r.mount(), r.mount()
	r.ok(here.write("f", strings.Repeat(".", pages*page)))
	mapping := r.mapper(r.open(here.path("f")))
	r.ok(mapping.mmap(pages * page))
	for i := range pages {
		r.ok(mapping.write(i*page, "a"))
		here.fs.forgetPagesBefore(math.MaxInt64)
		r.ok(mapping.write(i*page+1, "b"))
	}
	r.ok(mapping.sync())
	r.holdsLarge(there.path("f"), []byte(strings.Repeat("ab"+strings.Repeat(".", page-2), pages)))
}

func TestAMappingCanWriteToAPageThatHasGotAHole(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for offset, want := range map[int]string{1: "ab\x00d", 3: "a\x00\x00b"} {
		name := strconv.Itoa(offset)
		r.ok(here.write(name, "abcd"))
		file := r.open(here.path(name))
		mapping := r.mapper(file)
		r.ok(mapping.mmap(page))
		r.ok(mapping.order("expect", 0, "abcd"))
		r.ok(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 1, 2))
		r.ok(mapping.write(offset, "b"))
		r.ok(mapping.sync())
		r.holds(there.path(name), want)
	}
}

func TestAWriteOfTheSameBytesCountsBesideAMapping(t *testing.T) {
	r := newRig(t)
	here, there := r.mount(), r.mount()
	for _, c := range []struct{ theirs, mine string }{{"1", "2"}, {"2", "1"}} {
		for _, isKnown := range []bool{false, true} {
			name := fmt.Sprint(c, isKnown)
			r.ok(there.write(name, "a=1"))
			file := r.open(here.path(name))
			mapping := r.mapper(file)
			r.ok(mapping.mmap(page))
			r.ok(mapping.order("expect", 0, "a=1"))
			r.ok(useFile(there.path(name), os.O_WRONLY, writingAt(c.theirs, 2)))
			if isKnown {
				must(os.Stat(file.Name()))
			}
			r.ok(mapping.write(2, c.mine))
			if err := mapping.sync(); err != syscall.ESTALE {
				t.Errorf("%+v, with their save known (%v): msync gave %v", c, isKnown, err)
			}
		}
	}
}
