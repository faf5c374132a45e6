package mount

import (
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/meta"
)

// This file is about a file whose digest and locator the cell hides, because the certificate's
// user may not read it (spec/SPEC.md §6). A shared mount is an administrator's, and sees them all.

// A locator that is withheld until the file is opened (spec/SPEC.md §22) counts as hidden too.

func isHidden(attr *meta.Attr) bool {
	return attr.Digest == meta.HiddenDigest || attr.Locator == meta.WithheldLocator
}

// located asks through a handle if the locator of an open file is withheld, since its writers would take any change of the inode for
// a rewrite. It returns the attributes that it was given if that fails. The node may be nil, and its work lock may be held or not.
func (fs *filesystem) located(n *node, attr *meta.Attr) *meta.Attr {
	if attr.Locator != meta.WithheldLocator || n == nil || n.stored().Version >= attr.Version {
		return attr
	}
	var session *client.Session
	stat := meta.Request{Op: meta.OpStat, At: n.inode}
	n.mu.Lock()
	for _, h := range n.handles {
		if h.id != 0 {
			session, stat.Handle = h.session, h.id
		}
	}
	n.mu.Unlock()
	if session == nil {
		return attr
	}
	reply, err := fs.cell.senderIn(session)(&stat)
	if err != nil {
		return attr
	}
	return &reply.Attr
}

// unveiled is stored, but asks through a handle that reads the file if the contents are hidden. It needs the work lock.
func (fs *filesystem) unveiled(n *node) (meta.Attr, error) {
	attr := n.stored()
	if !isHidden(&attr) {
		return attr, nil
	}
	i := slices.IndexFunc(n.handles, func(h *handle) bool {
		return attr.Locator == meta.WithheldLocator || h.access&meta.Read != 0 && h.id != 0
	})
	if i < 0 {
		return attr, nil
	}
	reply, err := fs.through(n.handles[i], meta.Request{Op: meta.OpStat})
	if errors.Is(err, meta.AccessDenied) {
		return attr, nil // the handle ended with its session
	} else if err != nil {
		return attr, staleIfGone(err)
	}
	fs.observe(n, &reply.Attr)
	return reply.Attr, nil
}

// goesByVersion reports whether a handle writes, and would take any newer version of the inode for a rewrite.
func (h *handle) goesByVersion(user meta.User) bool {
	return h.writes() && !permits(user, h.node.stored(), unix.R_OK)
}

// askAboutName is ask for a request that moves or removes a name. That gives the file a new version, which
// its writers take as their basis if the request is known to have been the only change.
func (fs *filesystem) askAboutName(header *fuse.InHeader, request meta.Request) error {
	n, before := fs.hiddenAt(header, request.Path)
	guarded := request
	guarded.IfVersion = before
	_, err := fs.ask(header, guarded)
	switch {
	case n == nil:
	case errors.Is(err, meta.VersionMismatch):
		_, err = fs.ask(header, request)
	case err == nil:
		fs.passOverStamp(n, before, header.NodeId)
	}
	return err
}

// hiddenAt returns the file that has some name, and its version, if it is open for writing and has hidden contents.
func (fs *filesystem) hiddenAt(header *fuse.InHeader, name string) (*node, uint64) {
	goesByVersion := func(h *handle) bool { return h.goesByVersion(fs.cell.client.User()) }
	if fs.shared || !slices.ContainsFunc(fs.handles.all(), goesByVersion) {
		return nil, 0
	}
	reply, err := fs.ask(header, meta.Request{Op: meta.OpStat, Path: name})
	if err != nil || !isHidden(&reply.Attr) {
		return nil, 0
	}
	n := fs.nodes.get(reply.Attr.Inode)
	if n == nil || !slices.ContainsFunc(n.openHandles(), goesByVersion) {
		return nil, 0
	}
	return n, reply.Attr.Version
}

// passOverStamp follows a write that took a file of some version from a directory. The cell gives both the same new version,
// so no save has followed if they still share one. After a failure the writers at worst get ESTALE.
func (fs *filesystem) passOverStamp(n *node, before, directory uint64) {
	reply, err := fs.cell.do(&meta.Request{Op: meta.OpStat, At: directory})
	if err != nil || fs.refresh(n) != nil {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range n.handles {
		if h.basis.Version == before && n.attr.Version == reply.Attr.Version && n.attr.Size == h.basis.Size && n.attr.Mtime == h.basis.Mtime {
			h.basis = n.attr
		}
	}
}
