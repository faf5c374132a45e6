package pebble

import (
	"slices"

	"ledgerline/meta"
)

func (m *machine) Prefetch(calls []meta.Call) {
	for batch := range slices.Chunk(calls, warmBatch) {
		m.tree.warmPaths(batch, make([]uint64, 0, 2*warmBatch))
		for i := range batch {
			// A prefetch may trip over half a write. A true fault will recur when the
			// call is executed.
			_ = m.tree.prefetch(&batch[i])
		}
	}
}

// prefetch walks a call's paths, which leaves their records in the cache.
func (t *tree) prefetch(c *meta.Call) (err error) {
	defer catch(&err)
	switch c.Op {
	case meta.OpGetLease, meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession,
		meta.OpClose, meta.OpNonce, meta.OpRenew, meta.OpRelease:
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir:
		t.locate(&c.Caller, c.At, c.Path)
	case meta.OpRename:
		t.locate(&c.Caller, c.At, c.Path)
		t.locate(&c.Caller, c.ToAt, c.ToPath)
	case meta.OpLink:
		t.prefetchSubject(c)
		t.locate(&c.Caller, c.ToAt, c.ToPath)
	default:
		t.prefetchSubject(c)
	}
	return nil
}

func (t *tree) prefetchSubject(c *meta.Call) {
	if c.Handle != 0 {
		return // handles belong to Apply, and Open has fetched the inode
	}
	s, ok := t.resolveAhead(c)
	if !ok {
		return
	}
	switch c.Op {
	case meta.OpList:
		if in := s.decode(); in.isDirectory() && in.allows(&c.Caller, mayRead|maySearch) {
			t.prefetchPage(c, &in)
		}
	case meta.OpGetXattr, meta.OpSetXattr, meta.OpRemoveXattr:
		in := s.decode()
		t.xattr(&in, c.Name)
	}
}
