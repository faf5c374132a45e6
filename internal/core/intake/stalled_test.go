package intake

import (
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// recorder is an Env that keeps the bundles sent through it.
type recorder struct {
	node.Env
	bundles []*wire.Bundle
}

func (r *recorder) Now() time.Duration { return 0 }

func (r *recorder) Wall() time.Time { return time.Unix(0, 0) }

func (r *recorder) Self() *node.Peer { return &node.Peer{ID: "g1"} }

func (r *recorder) Random([]byte) {}

func (r *recorder) Send(_ string, m *wire.Message) {
	r.bundles = append(r.bundles, m.GetSubmission().GetBundles()...)
}

// stalled is a gateway whose cell answers only when it is told to.
type stalled struct {
	*Intake
	env     *recorder
	replies map[meta.Code]int
}

var leader = &node.Peer{ID: "m1"}

func newStalled() *stalled {
	s := &stalled{env: new(recorder), replies: map[meta.Code]int{}}
	s.Intake = New(s.env, 0)
	s.Receive(leader, &wire.Message{Body: &wire.Message_History{History: new(wire.History)}})
	s.Receive(leader, &wire.Message{Body: &wire.Message_View{View: &wire.View{Leader: leader.ID, Rules: uint32(meta.NewestRules)}}})
	return s
}

func (s *stalled) Deliver(_ uint64, reply []byte) { s.replies[meta.Code(reply[0])]++ }

func (s *stalled) refuseAll() {
	refusal := &wire.Refusal{Reason: wire.Refusal_NO_MAJORITY}
	for _, bundle := range s.env.bundles {
		refusal.Bundles = append(refusal.Bundles, bundle.Id)
	}
	s.env.bundles = nil
	s.Receive(leader, &wire.Message{Body: &wire.Message_Refusal{Refusal: refusal}})
	s.Flush()
}

// connect makes a connection of a caller who is always served.
func (s *stalled) connect(caller meta.Caller, a *Account) *Conn { return s.Connect(caller, a, s) }

func (*stalled) IsBarred() bool                                 { return false }
func (*stalled) MayBeServed(voter.Request) bool                 { return true }
func (*stalled) WithLocalCursors(r voter.Request) voter.Request { return r }
func (*stalled) HasLeft() bool                                  { return false }
func (*stalled) ChargeRefusal()                                 {}
