package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// dissented holds a committed dissent to what one lying variant can bring about.
func (o *oracle) dissented(d *wire.Dissent) {
	o.w.note("", "a dissent stands thus: %v", describe(d))
	if d.Tied {
		o.w.violate(Serves, "one liar has made a tie: %v", d)
	}
	for _, check := range d.Checks {
		if check.Contradicts() && !o.w.byID[check.Executor].lied {
			o.w.violate(Identical, "the replay by %s contradicts the certified history: %v", check.Executor, d)
		}
	}
}

// answerAlarms stands for the known issue Z2a: a dissent that no copy is left to replay needs an operator. She knows
// only the view, and acts only once every node is back and has had a moment to replay it. The oracle holds her to be right.
func (w *world) answerAlarms(raisedAt map[*site]time.Duration) {
	view := w.oracle.view
	away := slices.ContainsFunc(view.GetMembers(), func(m *wire.Member) bool {
		return m.Role == wire.Member_DOWN && m.Decommissioned < w.byID[m.Id].Incarnation
	})
	gateway := w.sitesOf(node.Gateway)[0].running
	for _, s := range w.sitesOf(node.Executor) {
		namesIt := func(alarm string) bool { return strings.HasPrefix(alarm, "the dissent of "+s.ID+" is unresolved") }
		if away || gateway == nil || !slices.ContainsFunc(view.GetAlarms(), namesIt) {
			delete(raisedAt, s)
			continue
		}
		raisedAt[s] = cmp.Or(raisedAt[s], w.now)
		if w.now-raisedAt[s] < steadyFor {
			continue
		}
		if !s.lied {
			w.violate(Recovers, "the alarm has the operator distrust the honest %s", s.ID)
		}
		gateway.after(0, func() {
			gateway.voter.Command(&wire.Command{Kind: wire.Command_REBUILD, Executor: s.ID, Distrust: true}, func(err error) {
				if err == nil {
					w.count("dissents overruled")
				}
			})
		})
		s.ordered = true
	}
}

func describe(d *wire.Dissent) string {
	words := fmt.Sprintf("%d of %s, outvoted %v, needs proof %v, checkpoints %d to %d, witnesses %v", d.Serial, d.Executor, d.Outvoted(), d.NeedsProof, d.Base, d.Through, d.Witnesses)
	for _, check := range d.Checks {
		words += fmt.Sprintf(", %s %v", check.Executor, check.Outcome)
	}
	return words
}
