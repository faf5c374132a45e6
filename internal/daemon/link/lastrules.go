package link

import "ledgerline/meta"

// lastRules has node.Peer's LastRules, by the protocol that the peer speaks. A later release needs no entry.
var lastRules = map[Version]meta.Rules{5: meta.Rules8}
