package gateway

import (
	"testing"

	"google.golang.org/grpc/credentials"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

func (s *stalled) newHolder(admin bool) *pipeline {
	return newPipeline(s.gateway, newIdentity(s.gateway, meta.Caller{Admin: admin}, credentials.TLSInfo{}, newAccount("ada", userQuota)), func() {})
}

func (s *stalled) recall(directory uint64, variants ...string) {
	for _, v := range variants {
		s.holders.hear(&node.Peer{ID: v, Variant: v}, &wire.Notice{Through: directory, Directories: []uint64{directory}}, s.Ticks())
	}
}

func TestAHolderHearsOfARecallThatTwoVariantsTellEvenIfItsGrantComesLater(t *testing.T) {
	s := newStalled()
	early, late, other := s.newHolder(false), s.newHolder(false), s.newHolder(false)
	s.holders.add(early, 10, 7)
	s.holders.add(other, 11, 8)
	s.recall(7, "lsm")
	if early.stirred {
		t.Error("one variant's word was passed on")
	}
	s.recall(7, "isam")
	s.holders.add(late, 12, 7)
	if !early.stirred || !late.stirred || other.stirred {
		t.Errorf("told the early holder: %t; the late one: %t; that of another directory: %t", early.stirred, late.stirred, other.stirred)
	}
	s.holders.tick(2 * heldTicks)
	if left := len(s.holders.byLease) + len(s.holders.byDirectory) + len(s.holders.recalledAt); left != 0 {
		t.Errorf("%d things are remembered for good", left)
	}
}

func TestAUserWhoKeepsAWriterWaitingGetsNoLeasesForAWhile(t *testing.T) {
	for _, c := range []struct {
		admin        bool
		delay, after node.Ticks
		refused      int
	}{{false, promptTicks, 0, 0}, {false, node.Tenth, node.Second, 1}, {false, node.Tenth, 5 * node.Second, 0}, {true, node.Tenth, 0, 0}} {
		s := newStalled()
		p := s.newHolder(c.admin)
		s.holders.add(p, 10, 7)
		s.recall(7, "lsm", "isam")
		s.holders.forget(10, c.delay)
		for range c.delay + c.after {
			s.Intake.Tick()
		}
		p.who.conn.Submit(voter.Request{Op: meta.OpCache, Call: []byte("call"), To: s})
		if got := s.replies[meta.Overloaded]; got != c.refused {
			t.Errorf("%+v: %d refused", c, got)
		}
	}
}
