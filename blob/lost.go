package blob

import (
	"ledgerline/client"
	"ledgerline/meta"
)

// mayBeOfLostWrite reports whether a blob is older than a recovery that may have lost rounds. Nothing in
// the cell tells such a blob from a dead one, and it may be all that is left of a write that was confirmed.
func mayBeOfLostWrite(status *client.Status, o origin) bool {
	cell := status.Cells[meta.CellOf(o.inode)]
	unheard := cell.Round == 0
	return unheard || o.version&meta.MaxNumber < cell.LostBelow
}
