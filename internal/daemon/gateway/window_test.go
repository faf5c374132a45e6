package gateway

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc/credentials"

	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// stalled is a gateway whose cell answers only when it is told to.
type stalled struct {
	*gateway
	env     *recorder
	replies map[meta.Code]int
}

var leader = &node.Peer{ID: "m1"}

func newStalled() *stalled {
	s := &stalled{env: new(recorder), replies: map[meta.Code]int{}}
	s.gateway = &gateway{Voter: voter.New(s.env), now: s.env.Now, openConns: newOpenConns(), window: window{places: gatewayBulky}}
	s.queue = flow.NewQueue(s.gateway, s.env.Now)
	s.Receive(leader, &wire.Message{Body: &wire.Message_History{History: new(wire.History)}})
	s.Receive(leader, &wire.Message{Body: &wire.Message_View{View: &wire.View{Leader: leader.ID}}})
	return s
}

func (s *stalled) Deliver(_ uint64, reply []byte) { s.replies[meta.Code(reply[0])]++ }

// flood sends listings on some new connections of one caller, and returns how many reach the cell.
func (s *stalled) flood(a *account, connections, each int) (sent int) {
	before := len(s.env.bundles)
	for range connections {
		who := newIdentity(s.gateway, meta.Caller{}, credentials.TLSInfo{}, a)
		for range each {
			s.submit(who, voter.Request{Op: meta.OpList, Call: []byte("call"), To: s})
		}
	}
	s.Flush()
	for _, bundle := range s.env.bundles[before:] {
		sent += int(bundle.Count)
	}
	return sent
}

func (s *stalled) refuseAll() {
	refusal := &wire.Refusal{Reason: wire.Refusal_NO_MAJORITY}
	for _, bundle := range s.env.bundles {
		refusal.Bundles = append(refusal.Bundles, bundle.Id)
	}
	s.env.bundles = nil
	s.Receive(leader, &wire.Message{Body: &wire.Message_Refusal{Refusal: refusal}})
	s.Flush()
}

func TestBulkyReadsAreBoundedByConnectionCallerAndGateway(t *testing.T) {
	s, ada := newStalled(), newAccount("ada", userQuota)
	first := s.flood(ada, 1, 1000)
	if first != largeBytes/meta.MaxReplyBytes {
		t.Errorf("one connection had %d on their way", first)
	}
	if all := first + s.flood(ada, 100, 10); all != userQuota.bulky {
		t.Errorf("one caller had %d on their way", all)
	}
	if s.flood(newAccount("bob", userQuota), 1, 1) != 1 {
		t.Error("another caller had to wait")
	}
	all := userQuota.bulky + 1
	for i := range 10 {
		all += s.flood(newAccount(fmt.Sprint(i), userQuota), 100, 2)
	}
	if all != gatewayBulky/(meta.MaxReplyBytes/pageBytes+1) {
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
	who := newIdentity(nil, meta.Caller{}, credentials.TLSInfo{}, nil)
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
	s, ada := newStalled(), newAccount("ada", userQuota)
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
	s, ada := newStalled(), newAccount("ada", userQuota)
	send := func(count int, to voter.Recipient) {
		who := newIdentity(s.gateway, meta.Caller{}, credentials.TLSInfo{}, ada)
		r := meta.Request{Op: meta.OpStat, Path: "/f", Flags: meta.Heavy}
		for range count {
			s.submit(who, voter.Request{Op: r.Op, Weight: r.Weight(), Call: r.Append(slices.Clone(who.encoded)), To: to})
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
