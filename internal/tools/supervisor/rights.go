package supervisor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// This file is about setuid programs and their like. The kernel starts one without its rights if the tracer could not have
// attached to it. Such a process is therefore let go before it has done anything, and made to start its program again.

// atExecFn marks the entry of a new program's auxiliary vector that points to its path.
const atExecFn = 31

// mountOptions is the place of those among the fields of a line of mountinfo.
const mountOptions = 5

// lacksRights reports whether a process that has just started a program did not get the rights that the file confers.
func lacksRights(pid int) (bool, error) {
	program := fmt.Sprintf("/proc/%d/exe", pid)
	if confersNothing(pid, program) {
		return false, nil
	}
	var file unix.Stat_t
	if err := unix.Stat(program, &file); err != nil {
		return false, err
	}
	_, err := unix.Getxattr(program, "security.capability", nil)
	capable := err == nil
	if !capable && file.Mode&(unix.S_ISUID|unix.S_ISGID) == 0 {
		return false, nil
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return false, err
	}
	user, group := status.UIDs[1], status.GIDs[1]
	lacksUser := file.Mode&unix.S_ISUID != 0 && user != uint64(file.Uid)
	lacksGroup := file.Mode&unix.S_ISGID != 0 && group != uint64(file.Gid)
	return lacksUser || lacksGroup || capable && user != 0, nil
}

// confersNothing reports whether a program is on a nosuid mount, as those of FUSE are. It does not
// ask the file system, whose server may be among the traced, and so be waiting for the supervisor.
func confersNothing(pid int, program string) bool {
	var file unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, program, unix.AT_STATX_DONT_SYNC, 0, &file)
	if err != nil || file.Mask&unix.STATX_MNT_ID == 0 {
		return false
	}
	mounts, _ := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", pid))
	id := fmt.Sprint(file.Mnt_id, " ")
	for line := range strings.Lines(string(mounts)) {
		if strings.HasPrefix(line, id) {
			fields := strings.Split(line, " ")
			return len(fields) > mountOptions && strings.Contains(fields[mountOptions], "nosuid")
		}
	}
	return false
}

// restarts holds each process that lacks rights, with the top of its new program's stack, until its first system call.
type restarts map[int]uintptr

// noteProgram is for a process that has just started a program.
func (pending restarts) noteProgram(pid int) {
	lacks, err := lacksRights(pid)
	if lacks {
		pending[pid], err = stackOf(pid)
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, errors.ErrUnsupported) {
		tellOfLostRights(pid, err)
	}
}

// restart is for a process that has stopped at a system call. It reports whether that has been let go.
func (pending restarts) restart(pid int) bool {
	if !isEnteringCall(pid) {
		return false // it is leaving the execve
	}
	err := restartUntraced(pid, pending[pid])
	delete(pending, pid)
	if err != nil && err != syscall.ESRCH {
		tellOfLostRights(pid, err)
	}
	return err == nil
}

func tellOfLostRights(pid int, why error) {
	fmt.Fprintf(os.Stderr, "ledgerline: process %d runs without any setuid rights that its program has: %v\n", pid, why)
}

// restartUntraced turns the first system call of a new program into the execve that started it.
func restartUntraced(pid int, stack uintptr) error {
	count, err := peek(pid, stack)
	if err != nil {
		return err
	}
	path, err := programPath(pid)
	if err != nil {
		return err
	}
	arguments := stack + 8
	if err := replaceCall(pid, path, arguments, arguments+8*(count+1)); err != nil {
		return err
	}
	return syscall.PtraceDetach(pid)
}

// programPath returns the address of the path by which a process started its program, if that is the way to it.
func programPath(pid int) (uintptr, error) {
	process := filepath.Join("/proc", strconv.Itoa(pid))
	vector, err := os.ReadFile(process + "/auxv")
	if err != nil {
		return 0, err
	}
	for ; len(vector) >= 16; vector = vector[16:] {
		if binary.NativeEndian.Uint64(vector) != atExecFn {
			continue
		}
		address := uintptr(binary.NativeEndian.Uint64(vector[8:]))
		text := make([]byte, unix.PathMax)
		_, _ = syscall.PtracePeekData(pid, address, text) // the stack ends sooner
		path, from := unix.ByteSliceToString(text), "/cwd/"
		if filepath.IsAbs(path) {
			from = "/root"
		}
		named, _ := os.Stat(process + from + path)
		running, _ := os.Stat(process + "/exe")
		if os.SameFile(named, running) {
			return address, nil
		}
	}
	return 0, errors.New("it was not started by its own path")
}

func peek(pid int, address uintptr) (uintptr, error) {
	var word [8]byte
	_, err := syscall.PtracePeekData(pid, address, word[:])
	return uintptr(binary.NativeEndian.Uint64(word[:])), err
}
