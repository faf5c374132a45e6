package confine

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Without sessions, sixteen threads get sixteen times as much as one.
func TestManyThreadsGetNoMoreThanANeighboursOne(t *testing.T) {
	if !sessionsAreWeighed() {
		t.Skip("this machine lacks ", sharesNotKnown)
	}
	asEachUser(t, func(t *testing.T, warden *syscall.Credential) {
		// Both programs inherit one core from this thread, which ends with the test.
		runtime.LockOSThread()
		var allowed, one unix.CPUSet
		check(unix.SchedGetaffinity(0, &allowed))
		for core := 0; one.Count() == 0; core++ {
			if allowed.IsSet(core) {
				one.Set(core)
			}
		}
		check(unix.SchedSetaffinity(0, &one))
		spin := func(hoard string) (seconds func() float64) {
			m := newMachine(t, warden)
			m.Hoard, m.policy.MemoryBytes = hoard, 0
			command := m.command(launcher)
			command.SysProcAttr.Setsid = true
			m.attack(command, func() { must(Start(command, m.policy, command.Start)) })
			return func() float64 { return must(must(procfs.NewProc(command.Process.Pid)).Stat()).CPUTime() }
		}
		neighbour, hog := spin("one core"), spin("sixteen cores")
		neighbourBefore, hogBefore := neighbour(), hog()
		for hog()-hogBefore < 0.5 {
			time.Sleep(50 * time.Millisecond)
		}
		taken, left := hog()-hogBefore, neighbour()-neighbourBefore
		t.Logf("the hog had %.2f s and its neighbour %.2f s", taken, left)
		if left < taken/3 {
			t.Error("the neighbour was starved")
		}
	})
}
