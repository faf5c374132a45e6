package recovery

import (
	"bytes"
	"fmt"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/warden"
)

// doubts are the reasons why the folders do not show that the new log holds every confirmed write.
func (p *Plan) doubts() (lines []string) {
	switch {
	case p.kept == nil:
		lines = append(lines, "No folder has a copy of the monitors' state, so it is not known who held the seats.")
	case len(p.restored) > 0:
		lines = append(lines, "The cell may have gone on after the restored folders were condemned.")
	case len(p.missingSeats) == 1:
		lines = append(lines, fmt.Sprintf("The last seats were %s, and the journal of %s is missing or old.", list(p.seats), p.missingSeats[0]))
	case len(p.missingSeats) > 1:
		lines = append(lines, fmt.Sprintf("The last seats were %s, and the journals of %s are missing or old.", list(p.seats), list(p.missingSeats)))
	}
	unseen := p.unseenStandbys()
	if len(unseen) > 0 {
		lines = append(lines, fmt.Sprintf("The folders of %s are missing, empty or damaged, so nothing shows that they did not take over the seats.", list(unseen)))
	}
	for _, f := range p.folders {
		if f.isMonitors() && p.wentFurther(f) {
			lines = append(lines, fmt.Sprintf("The log of %s goes on to round %d, and the rounds that lead there were not found.", f.Name, f.LastRound))
		}
	}
	return append(lines, p.gatewaysDoubts()...)
}

// unseenStandbys names the executors, other than the last known seats, whose folders do not show what they
// last did. Even one is too many: it and a liar, which hides its own journal, are a majority.
func (p *Plan) unseenStandbys() (ids []string) {
	for _, n := range p.cell.Nodes {
		seen := slices.ContainsFunc(p.folders, func(f *Folder) bool { return f.Node == n.ID && p.showsItsEnd(f) })
		if n.Kind == node.Executor && !seen && !slices.Contains(p.seats, n.ID) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// showsItsEnd reports whether a folder is the last that its executor ran on, and not an empty one in the place of that.
func (p *Plan) showsItsEnd(f *Folder) bool {
	last := f.inUse() || f.Name == fmt.Sprint(f.Node, warden.AsideMark, f.Incarnation)
	used := len(f.Certificates) > 0 || p.history.base().Round == 0
	return last && used && f.Trouble == ""
}

// wentFurther reports whether a monitor's log ends after the new one, and may be the cell's true past.
// It is not if an earlier recovery has replaced it, or if it has another round where the new log ends.
func (p *Plan) wentFurther(f *Folder) bool {
	branches := func(r *wire.JournalEntry) bool {
		return r.Number == p.history.lastRound() && !bytes.Equal(r.Hash, p.history.lastHash())
	}
	switch {
	case f.LastRound <= p.history.lastRound() || f.RecoveredAt < p.kept.GetRecoveredAt():
		return false
	case f.RecoveredAt > p.kept.GetRecoveredAt():
		return true
	}
	return !slices.ContainsFunc(f.Rounds, branches)
}

// givenUp describes what the operator has left out, and the new log lacks.
func (p *Plan) givenUp() (lines []string) {
	for _, f := range p.folders {
		if !p.leavesOut(f) {
			continue
		}
		s := p.surplusOf(f)
		if !s.none() {
			lines = append(lines, fmt.Sprintf("%s is left out, with %s.", f.Name, s))
		}
	}
	return lines
}

// isLossless reports whether the folders show that nothing is lost, by this recovery or by an earlier one that never leapt.
func (p *Plan) isLossless() bool {
	if p.choices.AcceptLoss || len(p.doubts())+len(p.givenUp()) > 0 {
		return false
	}
	return p.kept.Round > p.kept.RecoveredThrough || p.kept.LosslessRecovery == p.kept.RecoveredAt
}

func (p *Plan) losses() []string {
	reasons := slices.Concat(p.doubts(), p.givenUp())
	if len(reasons) == 0 {
		return []string{
			fmt.Sprintf("Nothing. Every confirmed write is in the journals of two seats. Those of all the last seats (%s) are here, and the other executors' folders show that none of them took over.", list(p.seats)),
			"That holds even if one variant lies. The gateways' notes show that they confirmed no write after the log's last round.",
			"No machine can tell of a copy of the cell that ran elsewhere, or that it was itself put back with its memory. So check the time above.",
		}
	}
	return append(reasons,
		fmt.Sprintf("Writes confirmed after %s may be lost.", stamp(p.history.lastWallTime())),
		"So may revocations that were made without this folder at hand. Repeat those since then with: ledgerline cert revoke",
		"Sessions, leases and renewals in lost rounds are undone, so restart the clients. No number of theirs is drawn again.")
}
