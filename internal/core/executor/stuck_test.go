package executor

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

// failures is an environment that survives its node's failure.
type failures struct {
	node.Env
	last error
}

func (f *failures) Fail(err error) { f.last = err }

func TestAnExecutorWhoseMachineDoesNotStopEndsItself(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		r := newRig(t)
		env := &failures{Env: r.env}
		r.host.(*Host).env = env
		unseated := seatedView()
		unseated.Round++
		unseated.Seats = nil
		r.host.Receive(nodetest.Peer("m1", node.Monitor), &wire.Message{Body: &wire.Message_View{View: unseated}})
		if !hangs {
			r.settle()
		}
		for range stuckTicks {
			r.host.Flush()
			r.host.Tick()
		}
		if (env.last == errStuck) != hangs {
			t.Errorf("with a worker that hangs: %v, it ended with: %v", hangs, env.last)
		}
	}
}
