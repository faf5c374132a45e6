package gateway

import (
	"context"
	"time"

	"ledgerline/internal/core/intake"
	"ledgerline/internal/core/node"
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
	*gateway
	env     *recorder
	replies map[meta.Code]int
}

var leader = &node.Peer{ID: "m1"}

func newStalled() *stalled {
	s := &stalled{env: new(recorder), replies: map[meta.Code]int{}}
	s.gateway = &gateway{Intake: intake.New(s.env, 0), now: s.env.Now, openConns: newOpenConns(), taking: context.Background()}
	s.Receive(leader, &wire.Message{Body: &wire.Message_History{History: new(wire.History)}})
	s.Receive(leader, &wire.Message{Body: &wire.Message_View{View: &wire.View{Leader: leader.ID}}})
	return s
}

func (s *stalled) Deliver(_ uint64, reply []byte) { s.replies[meta.Code(reply[0])]++ }
