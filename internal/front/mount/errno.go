package mount

import (
	"errors"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

var errnos = map[meta.Code]syscall.Errno{
	meta.NotFound:     syscall.ENOENT,
	meta.Exists:       syscall.EEXIST,
	meta.NotDirectory: syscall.ENOTDIR,
	meta.IsDirectory:  syscall.EISDIR,
	meta.NotEmpty:     syscall.ENOTEMPTY,
	meta.AccessDenied: syscall.EACCES,
	meta.NotPermitted: syscall.EPERM,
	meta.Invalid:      syscall.EINVAL,
	meta.NameTooLong:  syscall.ENAMETOOLONG,
	meta.Loop:         syscall.ELOOP,
	meta.TooManyLinks: syscall.EMLINK,
	meta.NoAttribute:  syscall.ENODATA,
	meta.NoSpace:      syscall.ENOSPC,
	meta.AuditFull:    syscall.ENOSPC,
	meta.Retained:     syscall.EPERM,
	meta.CrossVolume:  syscall.EXDEV,
}

// status keeps the cell's two failures apart: EAGAIN says that the call had no
// effect, and EIO that it may have. Only a bare errno is passed on, since a
// wrapped one is about some other file, such as a blob.
func (fs *filesystem) status(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	if errno, ok := err.(syscall.Errno); ok {
		return fuse.Status(errno)
	}
	var code meta.Code
	if errors.As(err, &code) && errnos[code] != 0 {
		return fuse.Status(errnos[code])
	}
	fs.Log.Error("a call failed", "error", err)
	switch {
	case code.Refused():
		return fuse.EAGAIN
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return fuse.Status(syscall.ENOSPC)
	}
	return fuse.EIO
}

// staleIfGone is for requests that name an inode by its number. ESTALE has the
// kernel walk the path again, which may lead to a new file.
func staleIfGone(err error) error {
	if isGone(err) {
		return syscall.ESTALE
	}
	return err
}

// explainDefault names the one cause of EPERM that is no lock. Stored data may have a default retention, which the cell no longer applies.
func (fs *filesystem) explainDefault(n *node, refusal error) {
	if errors.Is(refusal, meta.Retained) && n.stored().DefaultMode != 0 {
		fs.Log.Error("a write was refused because of a leftover default retention; have an administrator clear the default, and deposit into a vault", "inode", n.inode)
	}
}
