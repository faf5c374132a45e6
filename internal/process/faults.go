//go:build faults

package process

import (
	"os"

	"ledgerline/internal/fault/control"
	"ledgerline/internal/node"
)

func init() {
	dir := os.Getenv(control.Variable)
	if dir == "" {
		return
	}
	board, err := control.Open(dir)
	assemble = func(host *Host, build Build) (node.Actor, error) {
		if err != nil {
			return nil, err
		}
		injector := board.Obey(host.Env.Self())
		faulty := injector.Node(host.Env)
		if host.Env = faulty; host.Open != nil {
			host.Open = injector.Variant(host.Open)
		}
		actor, err := build(host)
		return faulty.Wrap(actor), err
	}
}
