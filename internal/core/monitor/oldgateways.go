package monitor

import (
	"fmt"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// A gateway that lacks the cell's rules would call valid requests invalid, and leave out what those rules have it check.
// It has no folder that would stop it, and those of releases up to 0.7.0 do not end when a view names such rules. So
// the leader sends them no view, which has them send their clients away, and orders nothing of theirs.

func (l *leader) lacksRules(gateway string) bool {
	return lacksRules(l.census.Of(gateway).Peer, l.rules)
}

func lacksRules(peer *node.Peer, rules meta.Rules) bool {
	return peer != nil && peer.LastRules != 0 && peer.LastRules < rules
}

// describeOldGateways adds an alarm only where the gateway's warden has none.
func (l *leader) describeOldGateways(view *wire.View) {
	for _, member := range view.Members {
		if member.Role != wire.Member_SERVING || !l.lacksRules(member.Id) {
			continue
		}
		member.Role = wire.Member_DOWN
		if member.Process.GetUnfit() == "" {
			view.Alarms = append(view.Alarms, fmt.Sprintf("%s needs another release installed: it lacks rules %d, and is not served", member.Id, l.rules))
		}
	}
}
