package sim

import (
	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
)

// gateway is the part of a real one that is in the core: a fair queue before a voter.
type gateway struct {
	*voter.Voter
	id    string
	queue *flow.Queue[voter.Request]
	names map[string]*flow.Name[voter.Request]
}

func newGateway(env node.Env) *gateway {
	g := &gateway{Voter: voter.New(env), id: env.Self().ID, names: map[string]*flow.Name[voter.Request]{}}
	g.queue = flow.NewQueue(g, env.Now)
	return g
}

func (g *gateway) submit(caller string, admin bool, r voter.Request) {
	name := g.names[caller]
	if name == nil {
		name = &flow.Name[voter.Request]{Pace: flow.NewPace(caller, admin)}
		g.names[caller] = name
	}
	r.Account = &name.Account
	cost := flow.CostOf(r.Op, r.Weight, len(r.Call))
	if g.queue.Passes(name, cost) {
		g.Pass(r)
	} else if reply := g.queue.Sheds(name, cost); reply != nil {
		g.Refuse(r, reply)
	} else {
		g.queue.Hold(name, cost, r)
	}
}

func (g *gateway) Pass(r voter.Request) { g.Submit(r) }

func (g *gateway) Refuse(r voter.Request, reply []byte) { r.To.Deliver(r.Tag, reply) }

func (g *gateway) Receive(from *node.Peer, m *wire.Message) {
	g.Voter.Receive(from, m)
	if view, _, _ := g.View(); view != nil && view == m.GetView() {
		g.queue.See(view, g.id)
	}
}

func (g *gateway) Tick() {
	g.Voter.Tick()
	g.Tell(g.queue.Tick())
}

func (g *gateway) Flush() {
	g.queue.Release()
	g.Voter.Flush()
}
