package wire

import "ledgerline/meta"

// RulesOf returns the rules that a round, certificate, state or view names.
// Those written before rules had versions name none, and mean the first.
func RulesOf(m interface{ GetRules() uint32 }) meta.Rules {
	return meta.Rules(max(m.GetRules(), 1))
}
