package mount

import (
	"fmt"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/access"
	"ledgerline/meta"
)

// This file is about the rights of the certificate's user on a mount that is not shared, where the cell is not asked for them.

// permits reports whether a user has all the rights in a mask, which is as for access(2).
// The cell runs no file, so the kernel's rule is added here: even root runs only what somebody may.
func permits(user meta.User, attr meta.Attr, mask uint32) bool {
	if mask&unix.X_OK != 0 && attr.Type != meta.TypeDirectory && attr.Mode&0o111 == 0 {
		return false
	}
	return access.May(user, &attr, mask)
}

// vetQuestion comes before the kernel is given a node's attributes. It answers access and chdir from those alone, by
// the local user's rights. If the certificate has fewer, this request is the only one that can fail.
func (fs *filesystem) vetQuestion(n *node, thread uint32) error {
	if !fs.exceedsCertificate {
		return nil
	}
	user, attr := fs.cell.client.User(), n.stored()
	if !fs.lacksSomeRight(attr) {
		return nil
	}
	path, mask := callOf(thread).rightsAsked()
	if permits(user, attr, mask) {
		return nil
	}
	// A directory that may be searched may be only a step on the way.
	isMeant := attr.Type != meta.TypeDirectory || !permits(user, attr, unix.X_OK)
	if !isMeant {
		onThreadApart(func() { isMeant = fs.inodeAt(path) == n.inode })
	}
	if isMeant {
		return syscall.EACCES
	}
	return nil
}

// attributeTime is how long the kernel may reuse some attributes. It must ask each time if vetQuestion could refuse.
func (fs *filesystem) attributeTime(n *node) time.Duration {
	if fs.exceedsCertificate && fs.lacksSomeRight(n.stored()) {
		return 0
	}
	return fs.Cache
}

// lacksSomeRight reports whether the certificate's user may do less with a file than root.
func (fs *filesystem) lacksSomeRight(attr meta.Attr) bool {
	user := fs.cell.client.User()
	return attr.Type != meta.TypeSymlink && (!permits(user, attr, unix.R_OK|unix.W_OK) || permits(user, attr, unix.X_OK) != permits(*superuser, attr, unix.X_OK))
}

// rightsAsked returns the mask of a call that only needs rights, or else 0. For an access it also returns a path that leads this process to the same file.
func (c systemCall) rightsAsked() (path string, mask uint32) {
	switch {
	case !c.known:
	case c.number == unix.SYS_CHDIR, c.number == unix.SYS_FCHDIR:
		return "", unix.X_OK
	case c.number == sysAccess:
		return c.pathAt(unix.AT_FDCWD, c.args[0]), uint32(c.args[1])
	case c.number == unix.SYS_FACCESSAT, c.number == unix.SYS_FACCESSAT2:
		return c.pathAt(int32(c.args[0]), c.args[1]), uint32(c.args[2])
	}
	return "", 0
}

func (c systemCall) pathAt(directory int32, address uint64) string {
	path := unix.ByteSliceToString(c.memory(address, unix.PathMax))
	switch {
	case strings.HasPrefix(path, "/"):
		return fmt.Sprintf("/proc/%d/root%s", c.thread, path)
	case directory == unix.AT_FDCWD:
		return fmt.Sprintf("/proc/%d/cwd/%s", c.thread, path)
	}
	return fmt.Sprintf("/proc/%d/fd/%d/%s", c.thread, directory, path)
}
