package monitor

import (
	"cmp"
	"fmt"
	"slices"

	"ledgerline/internal/core/wire"
)

// A client that has not been told of a cell takes a forward to it for a plain symlink, and may remove it. So the log
// records how many cells a gateway must tell of, and clients make forwards only to those (client/volume.go).

// countCells raises that number once all the gateways that serve now tell of more.
func (l *leader) countCells() {
	var told []uint32
	for _, id := range l.cell.Gateways {
		gateway := l.census.Of(id)
		if gateway.Linked && gateway.Process.GetCells() > 0 {
			told = append(told, gateway.Process.GetCells())
		}
	}
	if len(told) == 0 {
		return
	}
	cells := slices.Min(told)
	if l.cells == 0 {
		cells = slices.Max(told) // release 0.4.0 made forwards, and kept no record
	}
	if cells <= l.cells {
		return
	}
	l.cells = cells
	l.roundDue = true
	if cells > 1 {
		l.refuse(wire.Refusal_NO_MAJORITY, l.drain()) // they were admitted by the lower number
	}
}

// admitFrom goes by the warden's word where a gateway names no count. That can be out of date only by being too low.
func (l *leader) admitFrom(gateway string, submission *wire.Submission) {
	if cmp.Or(submission.Cells, l.census.Of(gateway).Process.GetCells(), 1) < l.cells {
		l.refuse(wire.Refusal_NO_MAJORITY, submission.Bundles)
		return
	}
	if len(l.owed) > 0 {
		l.refuse(wire.Refusal_NO_MAJORITY, submission.Bundles)
		return
	}
	if l.wasJudgedByOldList(submission) {
		l.refuse(wire.Refusal_REVOCATIONS, submission.Bundles)
		return
	}
	l.admit(l.holdUndated(gateway, submission))
}

func (l *leader) describeCells(view *wire.View) {
	view.Cells = max(l.state.Cells, 1)
	for _, id := range l.cell.Gateways {
		told := l.census.Of(id).Process.GetCells()
		if told > 0 && told < view.Cells {
			view.Alarms = append(view.Alarms, fmt.Sprintf("%s knows of only %d of %d cells, and is not served until it has the new layout", id, told, view.Cells))
		}
	}
}
