package monitor

import (
	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/node"
)

// A second counts as braked if work was held back in brakedTicks of it. Less is a burst.
const brakedTicks = node.Second / 4

// brakeCause is a rule that holds work back, and the node for which it does.
type brakeCause struct {
	rule flow.Rule
	node string
}

// brakeTally finds the commonest cause of each second, for the log and the gateways' metrics.
type brakeTally struct {
	// told is that of the last whole second, and leading that of this one so far.
	told, leading brakeCause
	ticks         map[brakeCause]node.Ticks
	braked        node.Ticks
}

func (b *brakeTally) count(cause brakeCause) {
	if b.ticks == nil {
		b.ticks = map[brakeCause]node.Ticks{}
	}
	b.braked++
	b.ticks[cause]++
	if b.ticks[cause] > b.ticks[b.leading] {
		b.leading = cause
	}
}

// close ends a second, and reports whether its cause is news. Equal seats take turns at being last, so the last one's stands while it has a part.
func (b *brakeTally) close() (changed bool) {
	was := b.told
	switch {
	case b.braked < brakedTicks:
		*b = brakeTally{}
	case 3*b.ticks[was] > b.ticks[b.leading]:
		*b = brakeTally{told: was}
	default:
		*b = brakeTally{told: b.leading}
	}
	return b.told != was
}

func (l *leader) noteBrake() {
	if rule := l.gate.Rule(); rule != flow.NoRule {
		l.brakes.count(brakeCause{rule, l.causeOf(rule)})
	}
	switch {
	case l.ticks%node.Second != 0 || !l.brakes.close():
	case l.brakes.told.rule == flow.NoRule:
		l.env.Log().Info("the cell is no longer braked")
	default:
		l.env.Log().Info("the cell is braked", "rule", string(l.brakes.told.rule), "cause", l.brakes.told.node)
	}
}

func (l *leader) causeOf(rule flow.Rule) string {
	switch rule {
	case flow.ByCommits:
		return l.env.Self().ID
	case flow.BySeats:
		return l.judge.SecondFastest()
	case flow.ByStandbys:
		_, standbys := l.judge.StoreLags()
		return standbys.Executor
	}
	return l.judge.Third().Executor
}
