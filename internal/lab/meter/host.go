package meter

import (
	"os"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// processorTime is the seconds so far of the processors on which the lab may run.
type processorTime struct {
	// withheld is the time for which a virtual machine's host ran something else, though they had work.
	withheld, idle, all float64
}

func readProcessorTime() (sum processorTime) {
	var ours unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &ours) != nil {
		return sum
	}
	stat, _ := files.Stat() // the report then shows zeros
	for number, t := range stat.CPU {
		if ours.IsSet(int(number)) {
			sum.withheld += t.Steal
			sum.idle += t.Idle + t.Iowait
			sum.all += t.User + t.Nice + t.System + t.Idle + t.Iowait + t.IRQ + t.SoftIRQ + t.Steal
		}
	}
	return sum
}

// sharesSince returns the shares of the time since an earlier reading.
func (t processorTime) sharesSince(before processorTime) (withheld, idle float64) {
	all := t.all - before.all
	if all <= 0 {
		return 0, 0
	}
	return (t.withheld - before.withheld) / all, (t.idle - before.idle) / all
}

// readDisksWritten adds up whole disks. Partitions and the devices that lie on top of them have no hardware of their own.
func readDisksWritten() (bytes uint64) {
	files, err := blockdevice.NewDefaultFS()
	if err != nil {
		return 0
	}
	disks, _ := files.ProcDiskstats() // the report then shows zero
	for _, disk := range disks {
		_, err = os.Stat("/sys/block/" + disk.DeviceName + "/device")
		if err == nil {
			bytes += 512 * disk.WriteSectors
		}
	}
	return bytes
}
