package mount

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// This file is about who may have inherited a mapping. Linux tells the mount of no fork, and a child need make no call to write.

// heirs are a process, and all that descend from it by forks since some moment.
type heirs struct {
	process uint32
	// stat is the process's at that moment, and sinceTick is the moment.
	stat      processStat
	sinceTick uint64
}

func heirsOf(process uint32) heirs { return heirs{process, statOf(process), currentTick()} }

// currentTick counts hundredths of a second since the boot, as /proc does.
func currentTick() uint64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // it fails only for a bad address
	return uint64(now.Nano() / int64(time.Second/100))
}

// areAllAlive is false if the mount cannot tell.
func (h heirs) areAllAlive() bool {
	var members []heirs
	children := map[uint32][]heirs{}
	anyProcess(func(process uint32) bool {
		stat := statOf(process)
		if stat.isShown && stat.startTick >= h.sinceTick {
			children[stat.parent] = append(children[stat.parent], heirs{process: process, stat: processStat{startTick: stat.startTick}})
		}
		return false
	})
	for next := []heirs{h}; len(next) > 0; next = next[1:] {
		members = append(members, next[0])
		next = append(next, children[next[0].process]...)
		delete(children, next[0].process)
	}
	// Children go first, so one that is waited for meanwhile shows in its parent.
	slices.Reverse(members)
	return !slices.ContainsFunc(members, heirs.mayHaveLostOne)
}

// mayHaveLostOne reports whether the process has ended, or a child of it may have gone from /proc.
func (h heirs) mayHaveLostOne() bool {
	now := statOf(h.process)
	isAlive := now.isShown && !now.isExiting && now.startTick == h.stat.startTick
	return !isAlive || now.ignoresChildren || now.reapedFaults != h.stat.reapedFaults
}
