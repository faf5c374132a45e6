package cell

import (
	"errors"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// starve confines some machines to one core. If it is not on, it gives them this process's cores.
// The warden is confined too, or a node that it restarts would escape.
func (c *Cell) starve(machines []*machine, on bool) error {
	var cores unix.CPUSet
	err := unix.SchedGetaffinity(0, &cores)
	if err != nil {
		return err
	}
	if on {
		cores = oneOf(cores)
	}
	// It goes over the threads twice, since one that it has not yet reached may start another.
	for range 2 {
		for _, m := range machines {
			for _, pid := range c.wardenOf(m).family() {
				err = errors.Join(err, confine(pid, &cores))
			}
		}
	}
	return err
}

// oneOf picks by this process's number, so that labs which share a machine seldom pick the same.
func oneOf(all unix.CPUSet) (one unix.CPUSet) {
	var cores []int
	for core := 0; len(cores) < all.Count(); core++ {
		if all.IsSet(core) {
			cores = append(cores, core)
		}
	}
	one.Set(cores[os.Getpid()%len(cores)])
	return one
}

func confine(pid int, cores *unix.CPUSet) error {
	threads, _ := procfs.AllThreads(pid) // a process that has just ended has none
	for _, thread := range threads {
		err := unix.SchedSetaffinity(thread.PID, cores)
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}
