package osdisk

import (
	"os"

	"golang.org/x/sys/unix"
)

// Holding is a folder whose logs hold room in advance.
type Holding struct{ Dir }

// HoldsRoom implements FS.
func (Holding) HoldsRoom() bool { return true }

// HoldsRoom implements FS.
func (Dir) HoldsRoom() bool { return false }

func (f *osFile) Allocate(size int64) error {
	for {
		err := unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size)
		if err != unix.EINTR {
			return os.NewSyscallError("fallocate", err)
		}
	}
}
