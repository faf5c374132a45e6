package disk

import (
	"errors"
	"syscall"
)

// uncleanErrno is Linux's EUCLEAN, which other systems have no name for.
const uncleanErrno = syscall.Errno(117)

// IsUnreadable reports whether a read failed for a bad sector, or for a damaged record of the file system's own.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, uncleanErrno)
}

// IsShortage reports whether a call failed for want of descriptors or memory, which says nothing of the file.
func IsShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
