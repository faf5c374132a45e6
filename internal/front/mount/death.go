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
	// The fields are numbered as in proc_pid_stat(5), and exiting is PF_EXITING.
	const firstAfterName, flagsField, statusField, exiting = 3, 9, 52, 0x4
	if !isSeen(thread) {
		return false
	}
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", thread)) // the thread may be hidden from the mount
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= statusField-firstAfterName {
		return false
	}
	flags, _ := strconv.ParseUint(fields[flagsField-firstAfterName], 10, 32)
	status, _ := strconv.ParseUint(fields[statusField-firstAfterName], 10, 32)
	return flags&exiting != 0 && unix.WaitStatus(status).Signaled()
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
