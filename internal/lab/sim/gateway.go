package sim

import (
	"ledgerline/internal/core/intake"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// gateway is the part of a real one that is in the core. Each name has one connection to it.
type gateway struct {
	*intake.Intake
	callers map[string]connected
}

type connected struct {
	*intake.Conn
	account *intake.Account
}

func newGateway(env node.Env) *gateway {
	return &gateway{Intake: intake.New(env, 0), callers: map[string]connected{}}
}

func (g *gateway) connect(caller meta.Caller) connected {
	c, known := g.callers[caller.Name]
	if known {
		return c
	}
	quota := intake.UserQuota
	if caller.Admin {
		quota = intake.AdminQuota
	}
	c.account = intake.NewAccount(caller.Name, caller.Admin, quota)
	c.Conn = g.Connect(caller, c.account, welcome{})
	g.callers[caller.Name] = c
	return c
}

// submit tags the reply with the request's cursor, which is the serial number of its attempt.
func (g *gateway) submit(caller meta.Caller, r meta.Request, to voter.Recipient) {
	c := g.connect(caller)
	var decoded meta.Call
	call, err := c.Admit(nil, r.Append(nil), &decoded)
	switch err {
	case nil:
		c.Submit(voter.Request{Op: decoded.Op, Weight: decoded.Weight(), Call: call, To: settling{c.account, len(call), to}, Tag: r.Cursor})
	case intake.TooManyCalls:
		to.Deliver(r.Cursor, intake.TooManyCalls.Reply())
	default:
		panic(err) // no simulated client sends a bad request
	}
}

// settling is the recipient of an admitted call.
type settling struct {
	account *intake.Account
	bytes   int
	to      voter.Recipient
}

func (s settling) Deliver(tag uint64, reply []byte) {
	s.account.Settle(s.bytes)
	s.to.Deliver(tag, reply)
}

// welcome is the intake.Client of a lone cell that bars nobody.
type welcome struct{}

func (welcome) IsBarred() bool                                 { return false }
func (welcome) MayBeServed(voter.Request) bool                 { return true }
func (welcome) WithLocalCursors(r voter.Request) voter.Request { return r }
func (welcome) HasLeft() bool                                  { return false }
func (welcome) ChargeRefusal()                                 {}
