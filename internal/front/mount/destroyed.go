package mount

import (
	"errors"
	"maps"
	"slices"

	"ledgerline/meta"
)

// This file is about an open file that the cell has destroyed, since it had no handle there just then: in a pause, or as it was being
// opened. No other machine can reach it again. So this mount keeps its locks and attributes, as it does its contents.

// maxOwnXattrs bounds the memory that such a file's extended attributes take.
const maxOwnXattrs = 64

// livesOnlyHere reports whether a request through a handle has failed because its file is such a one. It needs the work lock.
func (fs *filesystem) livesOnlyHere(h *handle, failure error) bool {
	if !errors.Is(failure, meta.NotFound) {
		return false
	}
	fs.resume(h)
	return h.session == nil
}

// isOpenOnlyHere is livesOnlyHere for a request that names no handle.
func (fs *filesystem) isOpenOnlyHere(n *node, failure error) bool {
	return slices.ContainsFunc(n.handles, func(h *handle) bool { return fs.livesOnlyHere(h, failure) })
}

// setAttributesHere does what the cell would. The kernel has checked the caller's rights.
func (n *node) setAttributesHere(request *meta.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	attr, now := &n.attr, n.stamp()
	attr.Ctime = now
	if request.Set&meta.SetMode != 0 {
		attr.Mode = request.Mode
	}
	if request.Set&meta.SetUID != 0 {
		attr.UID = request.UID
	}
	if request.Set&meta.SetGID != 0 {
		attr.GID = request.GID
	}
	if request.Set&meta.SetAtimeNow != 0 {
		attr.Atime = now
	} else if request.Set&meta.SetAtime != 0 {
		attr.Atime = request.Atime
	}
	if request.Set&meta.SetMtimeNow != 0 {
		attr.Mtime = now
	} else if request.Set&meta.SetMtime != 0 {
		attr.Mtime = request.Mtime
	}
}

// answerXattrHere follows a request about extended attributes that has failed. It takes the work lock.
func (fs *filesystem) answerXattrHere(n *node, request meta.Request, failure error) (*meta.Reply, error) {
	n.work.Lock()
	defer n.work.Unlock()
	if !fs.isOpenOnlyHere(n, failure) || n.stored().Xattrs > 0 { // those have gone with the inode
		return nil, failure
	}
	value, exists := n.ownXattrs[request.Name]
	mustExist := request.Op != meta.OpSetXattr || request.Flags&meta.MustExist != 0
	switch {
	case request.Op == meta.OpListXattr:
		return &meta.Reply{Names: slices.Sorted(maps.Keys(n.ownXattrs))}, nil
	case !exists && mustExist:
		return nil, meta.NoAttribute
	case exists && request.Flags&meta.NoReplace != 0:
		return nil, meta.Exists
	case request.Op == meta.OpRemoveXattr:
		delete(n.ownXattrs, request.Name)
	case request.Op == meta.OpGetXattr:
	case !exists && len(n.ownXattrs) >= maxOwnXattrs:
		return nil, meta.NoSpace
	case n.ownXattrs == nil:
		n.ownXattrs = map[string]string{request.Name: request.Value}
	default:
		n.ownXattrs[request.Name] = request.Value
	}
	return &meta.Reply{Value: value}, nil
}

// shouldLookAgain is for an open that has found its file destroyed. If that had extended attributes, the mount could not show them.
// So the kernel is to walk the path again, which it does only once.
func (fs *filesystem) shouldLookAgain(h *handle) bool {
	if h.node.stored().Xattrs == 0 {
		return false
	}
	_, isSecondTry := fs.lookingAgain.take(h.opener.Pid)
	if !isSecondTry {
		fs.lookingAgain.put(h.opener.Pid, struct{}{})
	}
	return !isSecondTry
}
