package gateway

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/credentials"

	"ledgerline/api"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// BenchmarkAWrite takes writes from their frame to their reply's, without sockets. Frames vary in size, as under load.
func BenchmarkAWrite(b *testing.B) {
	s := newStalled()
	s.post = func(event func()) { event() }
	view := &wire.View{Leader: leader.ID, Term: 1}
	var seats []*node.Peer
	for _, variant := range []string{"lsm", "btree", "isam"} {
		view.Seats = append(view.Seats, &wire.Seat{Executor: variant, Variant: variant})
		seats = append(seats, &node.Peer{ID: variant})
	}
	s.Receive(leader, &wire.Message{Body: &wire.Message_View{View: view}})
	caller := meta.Caller{Name: "load", Admin: true}
	p := newPipeline(s.gateway, newIdentity(s.gateway, caller, credentials.TLSInfo{}, newAccount(caller.Name, adminQuota)), func() {})
	sizes := []int{30, 10, 60, 20, 45, 15}
	frames, packed := map[int][]byte{}, map[int][]byte{}
	for _, size := range sizes {
		for i := range size {
			create := meta.Request{Op: meta.OpCreate, Path: fmt.Sprint(strings.Repeat("/directory", 14), i), Session: 9, ID: 1, Mode: 0o644}
			frames[size] = api.AppendItem(frames[size], uint64(i), create.Append(nil))
			packed[size] = wire.AppendItem(packed[size], make([]byte, 100))
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	for sent, turn := 0, 0; sent < b.N; turn++ {
		size := sizes[turn%len(sizes)]
		err := p.accept(frames[size])
		s.Flush()
		reply := &wire.Reply{Bundle: s.env.bundles[0].Id, Round: 1, RoundHash: make([]byte, 32), Replies: packed[size]}
		s.env.bundles = s.env.bundles[:0]
		answer := &wire.Message{Body: &wire.Message_Replies{Replies: &wire.Replies{Replies: []*wire.Reply{reply}}}}
		for _, seat := range seats {
			s.Receive(seat, answer)
		}
		s.Flush()
		items := p.outbox.take()
		if err != nil || items == nil {
			b.Fatal("a frame got no answer: ", err)
		}
		p.outbox.sent(items)
		if turn%len(sizes) == 0 {
			s.Voter.Tick()
		}
		sent += size
	}
}
