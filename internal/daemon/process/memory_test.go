package process

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
)

const mib = 1 << 20

func TestGarbageGivesWayToMemoryOutsideTheHeap(t *testing.T) {
	for outside, want := range map[int64]int{0: usualGrowthPercent, 1150: 50, 4000: leastGrowthPercent} {
		held := footprint{liveBytes: 500 * mib, ballastBytes: 100 * mib, outsideBytes: outside * mib}
		if got := held.growthPercent(1800 * mib); got != want {
			t.Errorf("with %d MiB outside it, the heap may grow by %d%%, not %d%%", outside, got, want)
		}
	}
}

func TestMemoryOutsideTheHeapIsSeen(t *testing.T) {
	outside, err := syscall.Mmap(-1, 0, 128*mib, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON|syscall.MAP_POPULATE)
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Munmap(outside)
	if held, err := readFootprint(); err != nil || held.outsideBytes < 64*mib {
		t.Errorf("of 128 MiB, %d were seen: %v", held.outsideBytes/mib, err)
	}
}

// The runtime clears the whole of a new slice if any of its pages was in use before. Whether one
// was is chance in a node, so the test makes sure of it, in a process whose heap is new.
func TestAStartTouchesNoneOfTheMemoryThatItSetsAside(t *testing.T) {
	const inChild = "LEDGERLINE_TEST_NEW_HEAP"
	if os.Getenv(inChild) == "" {
		child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		output, err := child.CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	var garbage strings.Builder
	garbage.Grow(maxHeadroomBytes + 16*mib) // enough to lie under the ballast and what follows it
	garbage.Reset()
	runtime.GC()

	before := peakResidentBytes(t)
	tuneCollector(2048 * mib)
	touched := peakResidentBytes(t) - before
	if touched > maxHeadroomBytes/2 {
		t.Errorf("the start touched %d MiB", touched/mib)
	}
}

func peakResidentBytes(t *testing.T) uint64 {
	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	status, err := self.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	return status.VmHWM
}
