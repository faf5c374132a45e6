package mount

import (
	"bytes"
	"fmt"
	"os"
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
	isShown, isExiting bool
	status             unix.WaitStatus
	parent             uint32
	// startTick is by currentTick.
	startTick uint64
	// reapedFaults grows with each child that it waits for, unless it ignoresChildren.
	reapedFaults    uint64
	ignoresChildren bool
}

func statOf(thread uint32) processStat {
	// The fields are numbered as in the manual, and exiting is PF_EXITING.
	const firstAfterName, parentField, flagsField, faultsField, startField, ignoredField, statusField, exiting = 3, 4, 9, 11, 22, 33, 52, 0x4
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
		isShown: true, isExiting: number(flagsField)&exiting != 0, status: unix.WaitStatus(number(statusField)),
		parent: uint32(number(parentField)), startTick: number(startField),
		reapedFaults: number(faultsField), ignoresChildren: number(ignoredField)&(1<<(unix.SIGCHLD-1)) != 0,
	}
}

// watchedProcess is one whose end the mount may have to judge after its parent has waited for it. Nil is no process.
type watchedProcess struct {
	id uint32
	// descriptor is its pidfd, or -1.
	descriptor int
}

// watchProcess returns nil for the number 0.
func watchProcess(id uint32) *watchedProcess {
	if id == 0 {
		return nil
	}
	descriptor, err := unix.PidfdOpen(int(id), 0)
	if err != nil {
		descriptor = -1
	}
	return &watchedProcess{id, descriptor}
}

// wasKilled asks /proc first, since the pidfd has the status only once that shows the process no longer, and only from Linux 6.15 on.
func (p *watchedProcess) wasKilled() bool {
	if p == nil {
		return false
	}
	if isDyingBySignal(p.id) {
		return true
	}
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	err := unix.IoctlPidfdInfo(p.descriptor, &info)
	return err == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 && unix.WaitStatus(info.Exit_code).Signaled()
}

// isGone is true as soon as the process has given up its memory.
func (p *watchedProcess) isGone() bool {
	if p == nil {
		return false
	}
	_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", p.id))
	return err != nil
}

func (p *watchedProcess) forget() {
	if p != nil && p.descriptor >= 0 {
		unix.Close(p.descriptor)
	}
}
