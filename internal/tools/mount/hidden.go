package mount

import (
	"errors"
	"slices"

	"ledgerline/meta"
)

// This file is about a file whose digest and locator the cell hides, because the certificate's
// user may not read it (spec/SPEC.md §6). A shared mount is an administrator's, and sees them all.

func isHidden(attr *meta.Attr) bool { return attr.Digest == meta.HiddenDigest }

// unveiled is stored, but asks through a handle that reads the file if the contents are hidden. It needs the work lock.
func (fs *filesystem) unveiled(n *node) (meta.Attr, error) {
	attr := n.stored()
	if !isHidden(&attr) {
		return attr, nil
	}
	i := slices.IndexFunc(n.handles, func(h *handle) bool { return h.access&meta.Read != 0 && h.id != 0 })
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
