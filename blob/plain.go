package blob

import (
	"errors"
	"fmt"
)

// ErrPlain says that a folder's blobs have been copied into a bucket. They have no key, since a folder keeps others out by itself.
var ErrPlain = errors.New("is not encrypted, so whoever may list and read the bucket can read it")

// checkEncrypted refuses to give up a folder for a bucket that shows its contents. Their locators cannot be given keys, since locked files and the trash take no change.
func (in *inspection) checkEncrypted(o origin, whose string) error {
	if o.key != "" || !in.leavesFolder || in.next.hidesNames() || in.AcceptPlain {
		return nil
	}
	return fmt.Errorf("in %s, %s %s, which %w", in.next.where, whose, o.name, ErrPlain)
}
