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
