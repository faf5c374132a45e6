package process

import (
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/hugepage"
)

// maxHeadroomBytes is the garbage that a node may make between collections, on
// top of as much as is live. A node with a few megabytes live passes a hundred
// a second, and would otherwise collect all the time.
const maxHeadroomBytes = 128 << 20

// The heap may grow by usualGrowthPercent between collections while there is
// room. Below leastGrowthPercent, collecting would take the time that rounds need.
const usualGrowthPercent, leastGrowthPercent = 100, 20

// ballast buys the headroom: the collector counts it as live, but it holds no
// pointers and is never touched, so it takes neither time nor real memory.
var ballast []byte

// tuneCollector fits the Go heap into memoryBytes, unless that is 0.
func tuneCollector(memoryBytes int64) {
	if memoryBytes == 0 {
		ballast = hugepage.Untouched(maxHeadroomBytes)
		hugepage.Reserve(trustedHeapBytes())
		return
	}
	ballast = hugepage.Untouched(min(maxHeadroomBytes, memoryBytes/8))
	hugepage.Reserve(memoryBytes / 4 * 3)
	// A tenth is left for the program's text and what an engine maps for itself.
	debug.SetMemoryLimit(memoryBytes/10*9 + int64(len(ballast)))
	go fitGarbage(memoryBytes / 10 * 9)
}

// trustedHeapBytes is how much of a monitor's or a gateway's heap is on huge pages. Linux frees a killed
// process's memory before it closes its links, and on small pages that hides a leader's death for 50 ms.
func trustedHeapBytes() int64 {
	const atRatedLoad = 1 << 30
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // fails only on a bad argument
	// Linux refuses even an untouched mapping that is larger than its memory.
	return min(atRatedLoad, int64(machine.Totalram)*int64(machine.Unit)/4)
}

// fitGarbage collects sooner while a variant holds much memory outside the heap,
// where the collector's limit does not see it.
func fitGarbage(mostBytes int64) {
	percent := usualGrowthPercent
	for range time.Tick(time.Second) {
		held, err := readFootprint()
		if err != nil {
			continue
		}
		if fit := held.growthPercent(mostBytes); fit != percent {
			percent = fit
			debug.SetGCPercent(percent) // this stops the world
		}
	}
}

// footprint is a process's anonymous memory, garbage aside. Mapped files are left
// out, since the variants that map them give way to the heap.
type footprint struct {
	// liveBytes is what survived the last collection, with ballastBytes among it.
	liveBytes, ballastBytes int64
	// outsideBytes is resident, and not the Go runtime's.
	outsideBytes int64
}

// growthPercent is how far the heap may grow before the whole passes mostBytes.
// It moves in tens, so that it seldom changes.
func (f footprint) growthPercent(mostBytes int64) int {
	room := mostBytes - f.outsideBytes - (f.liveBytes - f.ballastBytes)
	tens := 10 * room / max(f.liveBytes, 1)
	return int(min(max(10*tens, leastGrowthPercent), usualGrowthPercent))
}

func readFootprint() (footprint, error) {
	self, err := procfs.Self()
	if err != nil {
		return footprint{}, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return footprint{}, err
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	f := footprint{liveBytes: int64(samples[0].Value.Uint64()), ballastBytes: int64(len(ballast))}
	runtimeBytes := int64(samples[1].Value.Uint64()-samples[2].Value.Uint64()) - f.ballastBytes
	f.outsideBytes = max(int64(status.RssAnon)-runtimeBytes, 0)
	return f, nil
}
