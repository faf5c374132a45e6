package store

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFailedWriteBackIsNotTakenForAMissingCall(t *testing.T) {
	for _, errno := range []unix.Errno{unix.EIO, unix.ENOSYS, unix.EINVAL, unix.EOPNOTSUPP, unix.EPERM, unix.EINTR} {
		err := writeBackBy(func(flags int) error {
			if flags&unix.SYNC_FILE_RANGE_WAIT_AFTER == 0 {
				return nil
			}
			return errno
		})
		if !errors.Is(err, errno) {
			t.Errorf("a write that failed with %q gave %v", errno, err)
		}
	}
	check(t, writeBackBy(func(int) error { return unix.ENOSYS }))
}
