package supervisor

import (
	"errors"
	"syscall"
)

// segment64 is the code segment of a 64-bit program.
const segment64 = 0x33

func stackOf(pid int) (uintptr, error) {
	var registers syscall.PtraceRegs
	if err := syscall.PtraceGetRegs(pid, &registers); err != nil {
		return 0, err
	}
	if registers.Cs != segment64 {
		return 0, errors.ErrUnsupported
	}
	return uintptr(registers.Rsp), nil
}

// isEnteringCall goes by the result that the kernel sets before a call is made.
func isEnteringCall(pid int) bool {
	var registers syscall.PtraceRegs
	return syscall.PtraceGetRegs(pid, &registers) == nil && syscall.Errno(-registers.Rax) == syscall.ENOSYS
}

// replaceCall makes an execve of the system call that a process is about to enter.
func replaceCall(pid int, path, arguments, environment uintptr) error {
	var registers syscall.PtraceRegs
	if err := syscall.PtraceGetRegs(pid, &registers); err != nil {
		return err
	}
	registers.Orig_rax = syscall.SYS_EXECVE
	registers.Rdi, registers.Rsi, registers.Rdx = uint64(path), uint64(arguments), uint64(environment)
	return syscall.PtraceSetRegs(pid, &registers)
}
