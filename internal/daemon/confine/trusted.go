package confine

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// launchersRights are the capabilities that root's warden needs only to confine and end executors.
const launchersRights = 1<<unix.CAP_CHOWN | 1<<unix.CAP_KILL | 1<<unix.CAP_SETGID | 1<<unix.CAP_SETUID | 1<<unix.CAP_SYS_ADMIN

// GiveUpLaunchersRights is for a monitor or a gateway, which face the network. Without those rights, neither can undo its service's sandbox.
func GiveUpLaunchersRights() error {
	header := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	held := new([2]unix.CapUserData)
	err := unix.Capget(header, &held[0])
	if err != nil || held[0].Permitted&launchersRights == 0 {
		return unlessLack(os.NewSyscallError("capget", err))
	}
	held[0].Effective &^= launchersRights
	held[0].Permitted &^= launchersRights
	held[0].Inheritable &^= launchersRights
	// Root would otherwise get them back by executing a program.
	_, _, errno := syscall.AllThreadsSyscall6(unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0, 0)
	if errno == 0 {
		_, _, errno = syscall.AllThreadsSyscall(unix.SYS_CAPSET, uintptr(unsafe.Pointer(header)), uintptr(unsafe.Pointer(held)), 0)
	}
	if errno != 0 {
		return unlessLack(os.NewSyscallError("giving up capabilities", errno))
	}
	return nil
}

func unlessLack(err error) error {
	if isLack(lackIfRefused(err)) {
		return nil
	}
	return err
}
