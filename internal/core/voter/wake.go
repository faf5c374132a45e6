package voter

import "ledgerline/internal/core/node"

// napTicks is a little over the time between two views, which wake an idle gateway anyway.
const napTicks = 6 * node.Tenth / 10

// NextWake implements node.Sleeper. A voter sleeps only while it holds no box, so that no reply is owed.
func (v *Voter) NextWake() (wake node.Wake) {
	switch {
	case len(v.unsent) > 0 && v.leader != "":
		wake.FlushIn = max(v.untilSubmission(v.env.Now()), 1)
	case len(v.byAge) == 0 && len(v.commands) == 0 && !v.toldOfOmissions:
		wake.LateTicks = napTicks
	}
	return wake
}
