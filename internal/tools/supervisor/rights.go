package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// This file is about setuid programs and their like. Only root could trace or kill a process that had gained
// rights, so under any other holder none gains any. A program that would thus run as the wrong user ends the command.

// forgoNewRights keeps all that this thread starts from gaining rights. It reports whether they could have before, or but for an outer supervisor.
func forgoNewRights() (forgone bool, err error) {
	already, err := unix.PrctlRetInt(unix.PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0)
	if err == nil && (already == 0 || isTraced()) && os.Geteuid() != 0 {
		forgone, err = true, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	}
	return forgone, os.NewSyscallError("prctl", err)
}

func isTraced() bool {
	status, err := os.ReadFile("/proc/thread-self/status")
	return err == nil && !bytes.Contains(status, []byte("\nTracerPid:\t0\n"))
}

// checkRights fails if a process has just started a program that would have made it another user, or given it another group.
// It never asks the program's file system, whose server may be among the traced, and so be waiting for the supervisor.
func checkRights(pid int) error {
	program := fmt.Sprintf("/proc/%d/exe", pid)
	var file unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, program, unix.AT_STATX_DONT_SYNC, unix.STATX_MODE|unix.STATX_UID|unix.STATX_GID, &file)
	if errors.Is(err, os.ErrPermission) {
		fmt.Fprintf(os.Stderr, "ledgerline: process %d runs a program that may not be read, without any setuid rights that it has\n", pid)
	}
	if err != nil {
		return nil // or else it has been killed
	}
	const setgid = unix.S_ISGID | unix.S_IXGRP
	changesUser := file.Mode&unix.S_ISUID != 0 && int(file.Uid) != os.Geteuid()
	changesGroup := file.Mode&setgid == setgid && int(file.Gid) != os.Getegid()
	if !changesUser && !changesGroup || isNosuid(pid, file.Mnt_id) {
		return nil
	}
	path, _ := os.Readlink(program)
	return fmt.Errorf("the command was killed, since it started the setuid or setgid program %s, which could outlive the lease; run `sudo ledgerline lease hold`", path)
}

// isNosuid reports whether no program on a mount confers rights, as on those of FUSE.
func isNosuid(pid int, mountID uint64) bool {
	mounts, _ := procfs.GetProcMounts(pid) // without them the program is taken at its word
	return slices.ContainsFunc(mounts, func(mount *procfs.MountInfo) bool {
		_, nosuid := mount.Options["nosuid"]
		return nosuid && uint64(mount.MountID) == mountID
	})
}
