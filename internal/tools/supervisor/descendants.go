package supervisor

import (
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// inheritOrphans makes this process, and not init, the parent of its descendants' orphans.
func inheritOrphans(on bool) error {
	var flag uintptr
	if on {
		flag = 1
	}
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, flag, 0, 0, 0))
}

// reap waits for every child, and closes the channel once there is none. A
// process that inherits orphans then has no descendant either.
func reap() <-chan struct{} {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for {
			_, err := syscall.Wait4(-1, nil, syscall.WALL, nil)
			if err != nil && err != syscall.EINTR {
				return
			}
		}
	}()
	return ended
}

// killDescendants goes on until all have ended, since they may start others meanwhile.
func killDescendants(ended <-chan struct{}) {
	for {
		select {
		case <-ended:
			return
		default:
		}
		children := childrenByParent()
		for next := children[os.Getpid()]; len(next) > 0; {
			pid := next[0]
			_ = syscall.Kill(pid, syscall.SIGKILL) // one that has become another user is waited for
			next = append(next[1:], children[pid]...)
			delete(children, pid) // the list is of no one moment, and so may hold a circle
		}
		time.Sleep(time.Millisecond)
	}
}

func childrenByParent() map[int][]int {
	children := map[int][]int{}
	all, _ := procfs.AllProcs() // the caller tries again
	for _, process := range all {
		if stat, err := process.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], stat.PID)
		}
	}
	return children
}
