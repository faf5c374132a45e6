package recovery

import (
	"fmt"
	"maps"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/daemon/highwater"
	"ledgerline/internal/daemon/warden"
)

// Old copies of the executors' folders look just like the last ones. The gateways know better, since
// every write was confirmed by one of them (journal/high-water-marks.md).

// gatherConfirmed reads the high-water marks of a machine's gateways, and how often it knows each to have moved.
func gatherConfirmed(m Machine) (marks map[string]voter.Confirmed, moves map[string]uint64) {
	marks = map[string]voter.Confirmed{}
	moves = map[string]uint64{}
	for _, n := range m.Cell.Nodes {
		if n.Kind != node.Gateway || n.Machine != m.Name {
			continue
		}
		gateway := highwater.Node{Cluster: m.Trust.Fingerprint(), Cell: m.Cell.Name, ID: n.ID, Moves: n.Moves}
		encoded, mayBeLow := highwater.Read(gateway, warden.LastRun(warden.DataDir(m.Dir, m.Cell.Name, n.ID)))
		mark, ok := voter.DecodeConfirmed(encoded)
		if ok {
			mark.MayBeLow = mayBeLow
			marks[n.ID] = mark
			moves[n.ID] = n.Moves
		}
	}
	return marks, moves
}

// marksIn returns a machine's marks. It may have been away while one of its gateways left it and was moved back.
func (p *Plan) marksIn(g *Gathered) map[string]voter.Confirmed {
	marks := maps.Clone(g.Confirmed)
	for _, n := range p.cell.Nodes {
		mark, isThere := marks[n.ID]
		if isThere && g.Moves[n.ID] != n.Moves {
			mark.MayBeLow = true
			marks[n.ID] = mark
		}
	}
	return marks
}

// gatewaysDoubts is empty if every gateway shows that it confirmed no write after the new log's last round.
func (p *Plan) gatewaysDoubts() (lines []string) {
	end, _ := p.history.end()
	// An earlier recovery has answered for the marks from before it.
	isBeyond := func(mark voter.Confirmed) bool { return mark.Round > end && mark.Term >= p.kept.GetRecoveredAt() }
	var unknown []string
	for _, n := range p.cell.Nodes {
		if n.Kind != node.Gateway {
			continue
		}
		if mark, known := p.confirmed[n.Machine][n.ID]; !known || mark.MayBeLow && !isBeyond(mark) {
			unknown = append(unknown, n.ID)
		}
		// A machine that was away when its gateway moved has a note too, which can only add a doubt.
		for _, machine := range slices.Sorted(maps.Keys(p.confirmed)) {
			switch mark := p.confirmed[machine][n.ID]; {
			case !isBeyond(mark):
			case mark.AtMost:
				lines = append(lines, fmt.Sprintf("%s saw round %d, and the folders end with round %d, so they could be old copies.", n.ID, mark.Round, end))
			default:
				lines = append(lines, fmt.Sprintf("Writes ARE lost: %s confirmed one in round %d, and the folders end with round %d.", n.ID, mark.Round, end))
			}
		}
	}
	if len(unknown) > 0 {
		lines = append(lines, fmt.Sprintf("Nothing shows how far %s confirmed writes, so the folders could be old copies. "+
			"A gateway's note of that holds only for the folder that it last ran on, until its machine boots.", list(unknown)))
	}
	return lines
}
