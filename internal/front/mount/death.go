package mount

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// This file tells a writer that is killed from one that has finished. Linux closes the files of both alike.

// isDyingBySignal goes by a thread's exit status. The flag PF_SIGNALED would not do: every thread has that if another has called exit.
func isDyingBySignal(thread uint32) bool {
	stat := statOf(thread)
	return stat.isExiting && stat.status.Signaled()
}

// processStat has some fields of proc_pid_stat(5). It is zero for a thread that /proc does not show.
type processStat struct {
	isExiting bool
	// isMereFork says that it still runs the program that its parent did.
	isMereFork bool
	status     unix.WaitStatus
	// startTick is by currentTick.
	startTick uint64
}

func (s processStat) hasEnded() bool { return s == processStat{} || s.isExiting }

func statOf(thread uint32) processStat {
	// The fields are numbered as in the manual, and the flags are PF_EXITING and PF_FORKNOEXEC.
	const firstAfterName, flagsField, startField, statusField, exiting, mereFork = 3, 9, 22, 52, 0x4, 0x40
	if !isSeen(thread) {
		return processStat{}
	}
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", thread)) // the thread may be hidden from the mount
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= statusField-firstAfterName {
		return processStat{}
	}
	number := func(field int) uint64 {
		value, _ := strconv.ParseUint(fields[field-firstAfterName], 10, 64)
		return value
	}
	return processStat{
		isExiting: number(flagsField)&exiting != 0, isMereFork: number(flagsField)&mereFork != 0,
		status: unix.WaitStatus(number(statusField)), startTick: number(startField),
	}
}

// watchedProcess is one whose end the mount may have to judge after its parent has waited for it.
type watchedProcess struct {
	id uint32
	// descriptor is its pidfd, or -1.
	descriptor int
}

// wasKilled asks /proc first, since the pidfd has the status only once that shows the process no longer, and only from Linux 6.15 on.
func (p watchedProcess) wasKilled() bool {
	if isDyingBySignal(p.id) {
		return true
	}
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	err := unix.IoctlPidfdInfo(p.descriptor, &info)
	return err == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 && unix.WaitStatus(info.Exit_code).Signaled()
}

// watchList lets no process go without asking how it has fared.
type watchList []watchedProcess

func (w watchList) ids() (ids []uint32) {
	for _, p := range w {
		ids = append(ids, p.id)
	}
	return ids
}

func (w *watchList) add(id uint32) {
	descriptor, err := unix.PidfdOpen(int(id), 0)
	if err != nil {
		descriptor = -1
	}
	*w = append(*w, watchedProcess{id, descriptor})
}

// dismiss takes some processes off the list, and reports whether any of those was killed.
func (w *watchList) dismiss(ids []uint32) (anyKilled bool) {
	*w = slices.DeleteFunc(*w, func(p watchedProcess) bool {
		if !slices.Contains(ids, p.id) {
			return false
		}
		anyKilled = anyKilled || p.wasKilled()
		if p.descriptor >= 0 {
			unix.Close(p.descriptor)
		}
		return true
	})
	return anyKilled
}

// ended returns those that are ending or have ended.
func (w watchList) ended() []uint32 {
	return slices.DeleteFunc(w.ids(), func(id uint32) bool { return !statOf(id).hasEnded() })
}
