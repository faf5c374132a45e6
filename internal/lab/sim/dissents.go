package sim

import (
	"fmt"
	"slices"
	"strings"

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

// overruleLiars does what an operator is told to, for a liar whose dissent too few standbys could replay.
func (w *world) overruleLiars() {
	for _, s := range w.sitesOf(node.Executor) {
		namesIt := func(alarm string) bool { return strings.HasPrefix(alarm, "the dissent of "+s.ID+" is unresolved") }
		gateway := w.sitesOf(node.Gateway)[0].running
		if !s.lied || gateway == nil || !slices.ContainsFunc(w.oracle.view.GetAlarms(), namesIt) {
			continue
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
