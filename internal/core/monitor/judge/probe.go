package judge

import (
	"cmp"
	"slices"

	"ledgerline/internal/core/wire"
)

// maxProbes bounds those that one seat is held to at a time.
const maxProbes = 10_000

// probe is a bundle that a gateway wants answered through the monitor too, because
// some seat has left it without a reply. Only so can silence be held against a seat.
type probe struct {
	round, bundle uint64
	gateway       string
	calls         int
}

func (j *Judge) expectProbes(round *wire.Round) {
	for _, bundles := range [][]*wire.Bundle{round.Reads, round.Writes} {
		for _, bundle := range bundles {
			for _, t := range j.seated() {
				if bundle.Probe && t.caughtUp && len(t.probes) < maxProbes {
					t.probes = append(t.probes, probe{j.state.Round, bundle.Id, bundle.Gateway, int(bundle.Count)})
					t.evasion.ask(j.state.Round, t.voted)
				}
			}
		}
	}
}

// Probed notes a seat's replies, and returns those that answer a probe. One that
// its gateway would never weigh, being misdirected, too large or unsigned, answers nothing.
func (j *Judge) Probed(seat int, replies *wire.Replies) (asked []*wire.Reply) {
	if replies.Statement == nil {
		return nil
	}
	t := j.tenures[seat]
	for _, reply := range replies.Replies {
		i, _ := slices.BinarySearchFunc(t.probes, reply.Round, func(p probe, round uint64) int { return cmp.Compare(p.round, round) })
		for ; i < len(t.probes) && t.probes[i].round == reply.Round; i++ {
			if p := t.probes[i]; p.bundle == reply.Bundle && p.gateway == replies.Gateway && reply.Fits(p.calls) {
				t.probes, asked = slices.Delete(t.probes, i, i+1), append(asked, reply)
				t.evasion = streak{}
				break
			}
		}
	}
	return asked
}
