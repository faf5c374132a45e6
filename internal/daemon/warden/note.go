package warden

import (
	"os"

	"golang.org/x/sys/unix"
)

// note is how a warden vouches for its monitor. It is a file in memory that each instance inherits.
// An instance writes there what it is about to acknowledge, and the next compares that with its folder.
// The note ends with the warden, so no restored disk can bring back an old one.
type note struct{ file *os.File }

func (n *note) open() (*os.File, error) {
	if n.file == nil {
		descriptor, err := unix.MemfdCreate("ledgerline-note", unix.MFD_CLOEXEC)
		if err != nil {
			return nil, err
		}
		n.file = os.NewFile(uintptr(descriptor), "note")
	}
	return n.file, nil
}

func (n *note) close() {
	if n.file != nil {
		n.file.Close()
		n.file = nil
	}
}
