package gateway

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/highwater"
)

// KeepHighWater has an actor that New has just returned note in a folder how far it has confirmed writes.
func KeepHighWater(actor node.Actor, dir string) {
	actor.(*gateway).KeepHighWater(highwater.Read(dir), highwater.NewKeeper(dir).Keep)
}
