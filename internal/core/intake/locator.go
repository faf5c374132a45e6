package intake

import (
	"fmt"

	"ledgerline/internal/core/locator"
	"ledgerline/meta"
)

// bindLocator gives a request the guards that keep it from giving one file the blob of another.
// No reader would honour that, and a collection asks only the blob's own file whether it is still needed.
//
// A gateway cannot see where a path or a handle leads. But the blob's name has its file's number and version, which the executors can check.
func bindLocator(r *meta.Request, cell int, givesRoots bool) error {
	setsAttributes := r.Op == meta.OpSetAttr || r.Op == meta.OpClose && r.Flags&meta.AndSet != 0
	setsLocator := r.Op == meta.OpCreate || setsAttributes && r.Set&meta.SetContent != 0
	if !setsLocator {
		return nil
	}
	if r.Value == meta.WithheldLocator {
		return fmt.Errorf("%w: that locator only stands for one that an Open gives", meta.Invalid)
	}
	blob, isBlob := locator.Parse(r.Value)
	if !isBlob {
		return nil
	}
	if blob.Root != "" && !givesRoots {
		// Readers by ranges go by the root alone, so a false one would show other bytes than the digest vouches for.
		return fmt.Errorf("%w: only an administrator can give a locator with a root of piece hashes", meta.NotPermitted)
	}
	inode, version := blob.Inode&meta.MaxNumber, blob.Version&meta.MaxNumber
	byNumber := r.Handle == 0 && r.Path == ""
	switch {
	case r.Op == meta.OpCreate || meta.CellOf(blob.Inode) != cell:
	case byNumber && r.At == inode || r.IfInode == inode && inode != 0:
		return nil
	case !byNumber && version != 0 && inode != 0 && r.IfInode == 0 && (r.IfVersion == 0 || r.IfVersion == version):
		r.IfInode, r.IfVersion = inode, version
		return nil
	}
	return fmt.Errorf("%w: the locator was made for another file, or another version of it", meta.Invalid)
}
