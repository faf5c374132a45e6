package gateway

import (
	"slices"

	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// withLocalCursors translates a request's cursor, and those of its reply. No executor knows which cell it is in,
// so a cursor would otherwise name events in another cell too, whose volume may be renamed to the watched path.
func (g *gateway) withLocalCursors(who *identity, r voter.Request) voter.Request {
	if g.cellIndex == 0 || r.Op != meta.OpWatch && r.Op != meta.OpChanges {
		return r
	}
	var request meta.Request
	_ = request.Decode(string(r.Call[len(who.encoded):])) // it has passed check
	request.Cursor = meta.LocalCursor(g.cellIndex, request.Cursor)
	r.Call = request.Append(slices.Clone(who.encoded))
	r.To = cursorsInCell{g.cellIndex, r.To}
	return r
}

type cursorsInCell struct {
	cell int
	to   voter.Recipient
}

// Deliver implements voter.Recipient.
func (c cursorsInCell) Deliver(tag uint64, reply []byte) {
	c.to.Deliver(tag, meta.WithCursorsInCell(c.cell, reply))
}
