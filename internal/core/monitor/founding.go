package monitor

import "ledgerline/internal/core/monitor/rejoin"

// awaitedNotes returns the monitors whose wardens have yet to note that the cell has begun, for as long as those that
// have are no majority. The first round waits for that, or empty disks could begin the cell again after a confirmed write.
func (l *leader) awaitedNotes() (awaited []rejoin.ID) {
	if l.state.Round > 0 || !l.cell.NotesFounding {
		return nil
	}
	for _, id := range l.cell.Monitors {
		process := l.census.Of(id).Process
		if process == nil || process.FoundingUnnoted {
			awaited = append(awaited, l.idOf(id))
		}
	}
	if 2*len(awaited) < len(l.cell.Monitors) {
		return nil
	}
	return awaited
}
