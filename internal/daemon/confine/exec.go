package confine

import (
	"crypto/rand"
	"encoding/binary"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// execKey lets the launcher execute the program, and the program nothing. The filter demands it in two
// arguments that execve does not use, and it is gone with the launcher's memory. A program that
// executed itself from another thread would be rid of the signal that ends it with its parent.
type execKey [2]uint64

func newExecKey() execKey {
	var random [16]byte
	rand.Read(random[:])
	return execKey{binary.NativeEndian.Uint64(random[:]), binary.NativeEndian.Uint64(random[8:])}
}

// exec returns only an error.
func (k execKey) exec(program string, environment []string) error {
	arguments, err := syscall.SlicePtrFromStrings([]string{program})
	if err != nil {
		return err
	}
	variables, err := syscall.SlicePtrFromStrings(environment)
	if err != nil {
		return err
	}
	_, _, errno := syscall.RawSyscall6(unix.SYS_EXECVE,
		uintptr(unsafe.Pointer(arguments[0])), uintptr(unsafe.Pointer(&arguments[0])), uintptr(unsafe.Pointer(&variables[0])),
		uintptr(k[0]), uintptr(k[1]), 0)
	return os.NewSyscallError("execve", errno)
}
