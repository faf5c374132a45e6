package flow

// Rule names a reason for which the gate holds work back. docs/operating/ALERTS.md explains each to operators.
type Rule string

const (
	// NoRule is for a gate that lets everything pass.
	NoRule Rule = ""
	// ByCommits and BySeats are for a full window, most of which waits to be committed, or to be done by the two fastest seats.
	ByCommits Rule = "commits"
	BySeats   Rule = "fastest_seats"
	// ByRating, ByShortfall and ByOvertaxedSeat are the brake's reasons to wait for the third vote.
	ByRating        Rule = "above_rating"
	ByShortfall     Rule = "shortfall"
	ByOvertaxedSeat Rule = "overtaxed_seat"
	// ByStandbys is for a full cell in which under two variants have a standby that keeps up.
	ByStandbys Rule = "standbys"
)

// Rule is the one that held work back in the last tick.
func (g *Gate) Rule() Rule { return g.rule }

func (g *Gate) findRule(seats Backlogs) Rule {
	braked := g.braked || g.urgentBraked
	switch {
	case braked && g.standbysTrail():
		return ByStandbys
	case braked && g.brake.shortfall.holds():
		return ByShortfall
	case braked && g.brake.overrated:
		return ByOvertaxedSeat
	case braked:
		return ByRating
	case g.full && g.unreleased > seats.Second:
		return ByCommits
	case g.full:
		return BySeats
	}
	return NoRule
}
