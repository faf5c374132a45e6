package mount

import "ledgerline/meta"

// refuseDefaultRetention comes before a new entry in a directory, and before an open for writing. Only a cell
// that still follows rules 5 has default retentions. It would lock a file at a moment that the
// mount cannot keep in step with close, so nothing is written there.
func (fs *filesystem) refuseDefaultRetention(n *node) error {
	if n.stored().DefaultMode == 0 {
		return nil
	}
	err := fs.refresh(n) // it may have been cleared since
	if err != nil || n.stored().DefaultMode == 0 {
		return err
	}
	fs.Log.Error("a write beneath a default retention was refused; have an administrator clear the default, and deposit into a vault", "inode", n.inode)
	return meta.NotPermitted
}
