package warden

import (
	"cmp"
	"slices"
	"time"

	"ledgerline/internal/core/wire"
)

// The wardens of a cell restart outdated nodes in turns, without talking to each
// other: all see the same view, and each acts only when that names one of its own.
//
// No turn waits for any one variant, which may be lying. Monitors and gateways go first,
// one at a time, and wait only for each other. Executors then go a variant at a time, and
// wait only while two variants lack a copy. One of those is honest, so either its
// turn is not over, or the new program does not work.
const (
	// turnTicks is how long a node must have been next. By then a warden that
	// acted on an earlier view has been seen to.
	turnTicks = int(time.Second / reportEvery)
	// reliefTicks is how long an active or the leader waits to be relieved. It
	// then restarts all the same, since the cell may have no standby for it.
	reliefTicks = 30 * turnTicks
	// votingLagMs is the most that a seat may lag, and be counted on while another restarts.
	votingLagMs = 500
)

// turnOf reports whether an instance is the next to end, and how many ticks it must stay so.
func turnOf(id string, instance uint64, view *wire.View) (ticks int, ok bool) {
	i := slices.IndexFunc(view.GetMembers(), func(m *wire.Member) bool { return m.Id == id })
	if i < 0 || view.Members[i].Process.GetInstance() != instance {
		return 0, false
	}
	own := view.Members[i]
	// A node that is of no use as it is need not wait, so that a bad program can be taken back.
	if own.Role == wire.Member_DOWN || isExecutor(own) && !inOffice(own) && !own.Ready() {
		return turnTicks, true
	}
	// The peers are the monitors and gateways until those are done, and then the executors.
	trustedAreDone := !slices.ContainsFunc(view.Members, func(m *wire.Member) bool {
		return !isExecutor(m) && (m.Process.GetOutdated() || !m.Ready())
	})
	peers := slices.DeleteFunc(slices.Clone(view.Members), func(m *wire.Member) bool { return isExecutor(m) != trustedAreDone })
	if mustPause(peers) {
		return 0, false
	}
	idle := slices.DeleteFunc(slices.Clone(peers), func(m *wire.Member) bool { return !m.Process.GetOutdated() || inOffice(m) || !m.Ready() })
	if len(idle) > 0 {
		next := slices.MinFunc(idle, func(a, b *wire.Member) int { return cmp.Compare(a.Variant, b.Variant) })
		return turnTicks, own == next || isExecutor(own) && !inOffice(own) && own.Variant == next.Variant
	}
	for _, m := range peers {
		if m.Process.GetOutdated() && inOffice(m) && canDoWithout(m, peers) {
			return reliefTicks, m == own
		}
	}
	return 0, false
}

func isExecutor(m *wire.Member) bool { return m.Variant != "" }

func inOffice(m *wire.Member) bool {
	return m.Role == wire.Member_ACTIVE || m.Role == wire.Member_LEADER
}

// mustPause reports whether a monitor or a gateway is away, or copies of two variants are.
func mustPause(peers []*wire.Member) bool {
	away := slices.DeleteFunc(slices.Clone(peers), (*wire.Member).Ready)
	return slices.ContainsFunc(away, func(m *wire.Member) bool { return !isExecutor(m) || m.Variant != away[0].Variant })
}

// canDoWithout reports whether the cell goes on if a node in office ends: an
// active needs two others that vote, or a standby of its variant.
func canDoWithout(leaving *wire.Member, peers []*wire.Member) bool {
	voting := 0
	for _, m := range peers {
		if m.Role == wire.Member_STANDBY && m.Variant == leaving.Variant {
			return true
		}
		if m.Role == wire.Member_ACTIVE && m != leaving && m.LagMs < votingLagMs {
			voting++
		}
	}
	return !isExecutor(leaving) || voting >= 2
}
