package mount

import "ledgerline/meta"

// This file is about a cell that has lost writes, as an operator may accept in a recovery or an admission. An inode's version
// then goes back. One reply cannot show that, since others may have overtaken it, but the answer to a later question can.

// observe is node.observe, and asks again about a reply that seems to have been overtaken.
func (fs *filesystem) observe(n *node, attr *meta.Attr) {
	if n.observe(fs.located(n, attr)) {
		return
	}
	known := n.stored().Version
	reply, err := fs.reach(n, n.placeFor(anyThread), meta.Request{Op: meta.OpStat}, func(request *meta.Request) (*meta.Reply, error) {
		return fs.cell.client.Do(fs.cell.leases.context(), request)
	})
	if err == nil && reply.Attr.Version < known && n.rollBack(known, &reply.Attr) { // after a failure the next reply asks again
		fs.Log.Warn("the cell has lost changes that this mount has seen", "inode", n.inode)
	}
}

// rollBack takes older attributes in place of a lost version, unless the node has left that already.
func (n *node) rollBack(lost uint64, attr *meta.Attr) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.attr.Version != lost {
		return false
	}
	n.times = ownTimes{version: attr.Version, ctime: attr.Ctime}
	n.take(attr)
	return true
}
