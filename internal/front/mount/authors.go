package mount

import (
	"slices"

	"ledgerline/meta"
)

// A save is in one user's name, and the audit log books all of it to her. So while the cell keeps a log,
// a draft is saved before another user changes it.

// holdsOthersChanges reports whether a draft must be saved before a user may change it. It needs the work lock.
func (fs *filesystem) holdsOthersChanges(n *node, uid uint32) (bool, error) {
	isOthers := func(h *handle) bool { return h.user != nil && h.user.UID != uid }
	if n.draft == nil || !slices.ContainsFunc(n.edits.writers, isOthers) {
		return false, nil
	}
	log, err := persist(func() (*meta.Reply, error) {
		log, err := fs.cell.client.Audit(fs.cell.leases.context(), meta.CellOf(n.inode))
		return &meta.Reply{Audit: log}, err
	})
	return err == nil && log.Audit.Mode != meta.AuditOff, err
}

// saveBeforeWriter asks only for a handle's first change of a draft, so it parts no write. It needs the work lock, as a change takes it.
func (fs *filesystem) saveBeforeWriter(h *handle) error {
	n := h.node
	if h.user == nil || h.failure != nil || n.draft == nil || slices.Contains(n.edits.writers, h) {
		return nil
	}
	mustSave, err := fs.holdsOthersChanges(n, h.user.UID)
	if mustSave {
		return fs.commit(n, nil)
	}
	return err
}

// saveBeforeSetter comes before a change of attributes, which makes its user the draft's author.
func (fs *filesystem) saveBeforeSetter(n *node, uid uint32) error {
	n.work.Lock()
	mustSave, err := fs.holdsOthersChanges(n, uid)
	n.work.Unlock()
	if !mustSave {
		return err
	}
	fs.lockBetweenWrites(n)
	defer n.work.Unlock()
	return fs.commit(n, nil)
}
