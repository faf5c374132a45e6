package mount

import (
	"slices"

	"ledgerline/client"
	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file finds what other clients have written behind a descriptor's back. Each handle has a basis: the saved contents up to which
// its unseen bytes have been reckoned. Learning of a save leaves that alone, and so do moving a view on and dropping a draft.
// It is brought up to date before a draft is begun and before a read counts, and moves with the draft when that is merged or saved.

// attrOf returns attributes that name some of the file's contents. It needs mu.
func (n *node) attrOf(content client.Content) meta.Attr {
	attr := n.attr
	if content != contentOf(&attr) {
		attr.Size, attr.Digest, attr.Locator = content.Size, content.Digest, content.Locator
	}
	return attr
}

// baseAttr is attrOf for the base. It needs the work lock.
func (n *node) baseAttr() meta.Attr {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.attrOf(n.base())
}

// saved names the saved contents that the view shows, or that its draft is to replace. It needs mu.
func (v *view) saved() meta.Attr {
	switch n := v.node; {
	case v.kept != nil:
		return v.kept.attr
	case n.draft != nil:
		return n.attrOf(n.draft.base)
	default:
		return n.attr
	}
}

// lags reports whether a handle writes, and has another basis than some contents. It needs mu.
func (h *handle) lags(newer *meta.Attr) bool {
	return h.writes() && contentOf(&h.basis) != contentOf(newer)
}

// laggingBasis returns that of any handle which lags.
func (n *node) laggingBasis(newer *meta.Attr) (_ meta.Attr, found bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := slices.IndexFunc(n.handles, func(h *handle) bool { return h.lags(newer) })
	if i < 0 {
		return meta.Attr{}, false
	}
	return n.handles[i].basis, true
}

// reckon makes newer contents every writer's basis. It may fail as historyOf does. It needs the work lock.
func (fs *filesystem) reckon(n *node, newer meta.Attr) error {
	for {
		old, found := n.laggingBasis(&newer)
		if !found {
			return nil
		}
		changes, err := fs.changesBetween(n, &old, &newer)
		if err != nil {
			return err
		}
		n.mu.Lock()
		for _, h := range n.handles {
			if contentOf(&h.basis) == contentOf(&old) {
				h.advance(&newer, changes, int64(newer.Size))
			}
		}
		n.mu.Unlock()
	}
}

// changesBetween covers the bytes that were written, zeroed or cut off between two versions.
func (fs *filesystem) changesBetween(n *node, old, newer *meta.Attr) (contents.Extents, error) {
	if isHidden(old) || isHidden(newer) {
		mayBeRewrite := isHidden(newer) && old.Version != newer.Version && old.Mode == newer.Mode
		if old.Size == newer.Size && old.Mtime == newer.Mtime && !mayBeRewrite {
			return nil, nil // the mount's own chmod may have hidden or shown them
		}
		return contents.Extents{beyond(0)}, nil
	}
	history, err := fs.historyOf(n, newer)
	if err != nil {
		return nil, err
	}
	return history.Changes(fs.store, old, newer), nil
}

// advance gives a handle a newer basis, which has some changes. The file then has some size on this machine. It needs mu.
func (h *handle) advance(newer *meta.Attr, changes contents.Extents, size int64) {
	if !h.lags(newer) {
		return
	}
	h.basis = *newer
	h.miss(changes)
	if h.view.kept == nil {
		h.unseen.Remove(beyond(size)) // no read can show that bytes were cut off
	}
}
