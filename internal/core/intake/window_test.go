package intake

import (
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// flood sends listings on some new connections of one caller, and returns how many reach the cell.
func (s *stalled) flood(a *Account, connections, each int) (sent int) {
	before := len(s.env.bundles)
	for range connections {
		who := s.connect(meta.Caller{}, a)
		for range each {
			who.Submit(voter.Request{Op: meta.OpList, Call: []byte("call"), To: s})
		}
	}
	s.Flush()
	for _, bundle := range s.env.bundles[before:] {
		sent += int(bundle.Count)
	}
	return sent
}

func TestBulkyReadsAreBoundedByConnectionCallerAndGateway(t *testing.T) {
	s, ada := newStalled(), NewAccount("ada", false, UserQuota)
	first := s.flood(ada, 1, 1000)
	if first != largeBytes/meta.MaxReplyBytes {
		t.Errorf("one connection had %d on their way", first)
	}
	if all := first + s.flood(ada, 100, 10); all != UserQuota.Bulky {
		t.Errorf("one caller had %d on their way", all)
	}
	if s.flood(NewAccount("bob", false, UserQuota), 1, 1) != 1 {
		t.Error("another caller had to wait")
	}
	all := UserQuota.Bulky + 1
	for i := range 10 {
		all += s.flood(NewAccount(fmt.Sprint(i), false, UserQuota), 100, 2)
	}
	if all != GatewayBulky/(meta.MaxReplyBytes/pageBytes+1) {
		t.Errorf("the gateway had %d on their way", all)
	}
	for len(s.env.bundles) > 0 {
		for _, bundle := range s.env.bundles {
			if int(bundle.Count-1)*meta.MaxReplyBytes >= wire.MaxReadReplyBytes {
				t.Fatalf("a seat might refuse the last of %d listings in one bundle", bundle.Count)
			}
		}
		s.refuseAll()
	}
	if s.replies[meta.NoMajority] != 4001 || s.window.taken|ada.window.taken != 0 {
		t.Errorf("the replies were %v, and %d places are still taken", s.replies, s.window.taken)
	}
}

func TestAConnectionsWindowFollowsTheSizeOfItsReplies(t *testing.T) {
	who := newStalled().connect(meta.Caller{}, nil)
	if who.noteReply(8 << 10); who.window.places != connectionBulky {
		t.Errorf("after an ordinary page it has %d places", who.window.places)
	}
	for range 100 {
		who.noteReply(meta.MaxXattrValue)
	}
	if who.window.places != largeBytes/meta.MaxXattrValue {
		t.Errorf("after large values it has %d places", who.window.places)
	}
}

func TestABulkyReadThatWaitedTooLongIsRefused(t *testing.T) {
	s, ada := newStalled(), NewAccount("ada", false, UserQuota)
	sent := s.flood(ada, 20, 100)
	for range bulkyTicks + 1 {
		s.Tick()
	}
	s.refuseAll()
	if s.replies[meta.Overloaded] != 2000-sent || len(s.env.bundles) > 0 || ada.window.taken != 0 {
		t.Errorf("the replies were %v, and %d places are still taken", s.replies, ada.window.taken)
	}
}

func TestACallersConnectionsTakeTurnsAtHeavyRequests(t *testing.T) {
	s, ada := newStalled(), NewAccount("ada", false, UserQuota)
	send := func(count int, to voter.Recipient) {
		who := s.connect(meta.Caller{}, ada)
		r := meta.Request{Op: meta.OpStat, Path: "/f", Flags: meta.Heavy}
		for range count {
			who.Submit(voter.Request{Op: r.Op, Weight: r.Weight(), Call: r.Append(slices.Clone(who.encoded)), To: to})
		}
	}
	bystander := &stalled{replies: map[meta.Code]int{}}
	send(100, s)
	send(1, bystander)
	s.Flush()
	for range 12 {
		s.refuseAll()
	}
	if bystander.replies[meta.NoMajority] != 1 {
		t.Errorf("its call has not reached the cell after %d of the flood's", s.replies[meta.NoMajority])
	}
}
