//go:build faults

package process

import (
	"os"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/node"
	"ledgerline/internal/fault/control"
	"ledgerline/internal/lab/sow"
)

func init() {
	checkpoint.GrowSeed = sow.Grow
	dir := os.Getenv(control.Variable)
	if dir == "" {
		return
	}
	board, err := control.Open(dir)
	assemble = func(kit *Kit, build Build) (node.Actor, error) {
		if err != nil {
			return nil, err
		}
		injector := board.Obey(kit.Env.Self())
		faulty := injector.Node(kit.Env)
		if kit.Env = faulty; kit.Open != nil {
			kit.Open = injector.Variant(kit.Open)
		}
		actor, err := build(kit)
		return faulty.Wrap(actor), err
	}
}
