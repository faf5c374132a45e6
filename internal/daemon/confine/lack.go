package confine

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// lack says that the kernel or the user's rights do not allow a measure, which is then left out. Any other
// failure stops the launch, since a hostile program may have brought it about, as by using up memory or descriptors.
type lack struct{ error }

func isLack(err error) bool { return errors.As(err, new(lack)) }

// lackIfRefused is for the error of a call whose arguments no confined program can influence.
func lackIfRefused(err error) error {
	refusals := []error{unix.EPERM, unix.EACCES, unix.EROFS, unix.EINVAL, unix.ENOSYS, unix.ENODEV, unix.EOPNOTSUPP}
	if slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
		return lack{err}
	}
	return err
}
