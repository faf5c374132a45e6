package process

import (
	"syscall"
	"testing"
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
