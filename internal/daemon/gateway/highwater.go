package gateway

import "ledgerline/internal/core/node"

// KeepHighWater has an actor that New has just returned note how far it has confirmed writes, going on from an earlier mark or nil.
func KeepHighWater(actor node.Actor, earlier []byte, keep func(mark []byte)) {
	actor.(*gateway).KeepHighWater(earlier, keep)
}
