//go:build faults

// This file is a backdoor. The tests of liars add it to package process with
// "go build -overlay", for btree's program alone. It does nothing until the control
// file holds an order of a kind that begins with "l_". An order's Peers, if any, are
// the copies that obey it. Everything here runs inside the usual confinement.
package process

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault/control"
	"ledgerline/meta"
)

func init() {
	honest := assemble
	assemble = func(kit *Kit, build Build) (node.Actor, error) {
		l := &liar{Env: kit.Env, kit: kit, heard: map[uint64][]*wire.Statement{}}
		l.readOrders()
		kit.Env = l
		kit.Mux.HandleFunc("GET 127.0.0.1/healthz", l.health)
		actor, err := honest(kit, build)
		l.actor = actor
		return liarActor{l}, err
	}
}

type liar struct {
	node.Env
	kit    *Kit
	actor  node.Actor
	orders []control.Order
	view   *wire.View
	ticks  int
	struck []int

	votes      []*wire.Message
	probes     []*wire.Reply
	heard      map[uint64][]*wire.Statement
	withheld   *wire.Replies
	stuffedAt  time.Time
	certified  uint64
	instanceOn atomic.Bool
}

func (l *liar) readOrders() {
	text, _ := os.ReadFile(filepath.Join(os.Getenv(control.Variable), "orders"))
	lines := bytes.Split(text, []byte("\n"))
	if len(lines) >= 2 {
		l.orders = nil
		_ = json.Unmarshal(lines[len(lines)-2], &l.orders)
	}
}

func (l *liar) recordEffect(order int) {
	if slices.Contains(l.struck, order) {
		return
	}
	l.struck = append(l.struck, order)
	// If this fails, the test fails for want of the effect.
	effects, _ := os.OpenFile(filepath.Join(os.Getenv(control.Variable), "effects"), os.O_WRONLY|os.O_APPEND, 0)
	defer effects.Close()
	_ = json.NewEncoder(effects).Encode(control.Effect{Order: order, Node: l.Self().ID, At: time.Now()})
}

// order is for a caller that then obeys it.
func (l *liar) order(kind string) *control.Order {
	for i, o := range l.orders {
		if string(o.Kind) == kind && (len(o.Peers) == 0 || slices.Contains(o.Peers, l.Self().ID)) {
			l.recordEffect(o.ID)
			return &l.orders[i]
		}
	}
	return nil
}

func (l *liar) does(kind string) bool { return l.order(kind) != nil }

// aimsAt reports whether an order's Path, a list of nodes, is empty or names one.
func aimsAt(o *control.Order, id string) bool {
	return o != nil && (o.Path == "" || slices.Contains(strings.Fields(o.Path), id))
}

func (l *liar) seated() bool {
	return slices.ContainsFunc(l.view.GetSeats(), func(s *wire.Seat) bool { return s.Executor == l.Self().ID })
}

func (l *liar) variantSeated() bool {
	return slices.ContainsFunc(l.view.GetSeats(), func(s *wire.Seat) bool { return s.Variant == l.Self().Variant })
}

// Send alters what the honest host would send.
func (l *liar) Send(to string, m *wire.Message) {
	toGateway := slices.Contains(l.kit.Config.Cell.Gateways, to)
	switch {
	case m.GetVote() != nil && l.does("l_trickle"):
		l.votes = append(l.votes, m)
		return
	case m.GetStatus() != nil && l.does("l_trickle") && l.variantSeated() && !l.seated():
		status := proto.CloneOf(m.GetStatus())
		status.Phase, status.Durability = wire.Status_REBUILDING, nil
		m = &wire.Message{Body: &wire.Message_Status{Status: status}}
	case m.GetReports() != nil && l.does("l_no_reports"):
		return
	case m.GetReplies() != nil && toGateway && l.does("l_only_probes"):
		return
	case m.GetReplies() != nil && aimsAt(l.order("l_relay"), m.GetReplies().Gateway):
		if !toGateway {
			l.padProbes(to, m.GetReplies())
		}
		return
	case m.GetReplies() != nil && toGateway && l.does("l_unsigned_lies"):
		replies := proto.CloneOf(m.GetReplies())
		replies.Statement = nil
		for _, r := range replies.Replies {
			r.Replies = []byte("a lie")
		}
		m = &wire.Message{Body: &wire.Message_Replies{Replies: replies}}
	case m.GetReplies() != nil && toGateway && aimsAt(l.order("l_ballots"), to):
		l.withheld = m.GetReplies()
		return
	}
	l.Env.Send(to, m)
}

var junk = make([]byte, 31<<20)

// stuffBallots sends, once in the order's Span, a message with as many dissenting ballots for the last
// bundle as its Records says, under a statement that is 31 MiB of zeros. If the order is Forged,
// the last ballot is for round 0, which no seat counts for, and so the gateway keeps it.
func (l *liar) stuffBallots(o *control.Order) {
	if o == nil || l.withheld == nil || time.Since(l.stuffedAt) < o.Span {
		return
	}
	l.stuffedAt = time.Now()
	last := l.withheld.Replies[len(l.withheld.Replies)-1]
	lie := &wire.Replies{Gateway: l.withheld.Gateway, Statement: &wire.Statement{Kind: wire.Statement_REPLY, Digests: junk}}
	for range o.Records {
		lie.Replies = append(lie.Replies, &wire.Reply{Bundle: last.Bundle, Round: last.Round})
	}
	if o.Forged {
		lie.Replies[len(lie.Replies)-1].Round = 0
	}
	l.Env.Send(lie.Gateway, &wire.Message{Body: &wire.Message_Replies{Replies: lie}})
}

// padProbes gathers its replies to probes until they may fill a frame, and pads them to exactly that.
func (l *liar) padProbes(leader string, truth *wire.Replies) {
	l.probes = append(l.probes, truth.Replies...)
	lie := &wire.Replies{Gateway: truth.Gateway}
	room := wire.MaxMessageBytes - 8<<10
	for _, r := range l.probes {
		size := min(len(slices.Collect(wire.Items(r.Replies)))*meta.MaxReplyBytes, room)
		lie.Replies = append(lie.Replies, &wire.Reply{Bundle: r.Bundle, Round: r.Round, Replies: junk[:size]})
		room -= size
	}
	if room > 0 {
		return
	}
	l.probes = nil
	m := &wire.Message{Body: &wire.Message_Replies{Replies: lie}}
	lie.Statement = node.State(l, wire.Statement_REPLY, lie.Replies[0].Round, nil, make([]byte, 64*len(lie.Replies)))
	last := lie.Replies[slices.IndexFunc(lie.Replies, func(r *wire.Reply) bool { return len(r.Replies)%meta.MaxReplyBytes != 0 })]
	for range 3 {
		last.Replies = junk[:len(last.Replies)+wire.MaxMessageBytes-proto.Size(m)]
	}
	lie.Statement = node.State(l, wire.Statement_REPLY, lie.Replies[0].Round, nil, wire.ReplyDigests(lie.Gateway, lie.Replies))
	l.Env.Send(leader, m)
}

type liarActor struct{ *liar }

func (l liarActor) Flush() { l.actor.Flush() }

func (l liarActor) Link(peer *node.Peer, up bool) { l.actor.Link(peer, up) }

func (l liarActor) Receive(from *node.Peer, m *wire.Message) {
	if view := m.GetView(); view != nil {
		l.view = view
	}
	for _, c := range m.GetCertificates().GetCertificates() {
		if c.Number > l.certified {
			l.certified = c.Number
			l.askEverybody()
		}
	}
	if r := m.GetRange(); r != nil && l.does("l_side") {
		l.sideWithDissenter(r.Statement)
	}
	l.actor.Receive(from, m)
}

func (l liarActor) Tick() {
	l.ticks++
	if l.ticks%4 == 0 {
		l.readOrders()
	}
	if len(l.votes) > 0 && (l.ticks%100 == 0 || !l.does("l_trickle")) {
		l.Env.Send(l.view.GetLeader(), l.votes[0])
		l.votes = l.votes[1:]
	}
	if l.ticks%200 == 0 && l.does("l_no_reports") && l.seated() {
		// The leader closes a link that carries a vote with no statement.
		l.Env.Send(l.view.GetLeader(), &wire.Message{Body: &wire.Message_Vote{Vote: new(wire.Vote)}})
	}
	if !l.seated() && l.view.GetCertified() > 0 && l.does("l_confess") {
		own := node.State(l, wire.Statement_CHECKPOINT, l.view.Certified, nil, make([]byte, 64))
		l.complain(own)
	}
	l.stuffBallots(l.order("l_ballots"))
	l.useFolder()
	l.actor.Tick()
}

func (l *liar) complain(statements ...*wire.Statement) {
	l.Env.Send(l.view.GetLeader(), &wire.Message{Body: &wire.Message_Complaint{Complaint: &wire.Complaint{Statements: statements}}})
}

func (l *liar) others() (members []*wire.Member) {
	for _, m := range l.view.GetMembers() {
		if m.Variant != "" && m.Variant != l.Self().Variant && m.Status != nil {
			members = append(members, m)
		}
	}
	return members
}

func (l *liar) askForRange(peer string, r *wire.RangeRequest) {
	l.Env.Send(peer, &wire.Message{Body: &wire.Message_RangeRequest{RangeRequest: r}})
}

// askEverybody asks each peer for the digest of the first inodes at the next checkpoint.
func (l *liar) askEverybody() {
	for _, m := range l.others() {
		if l.does("l_side") {
			l.askForRange(m.Id, &wire.RangeRequest{Checkpoint: l.certified + 1, Start: []byte("i"), LimitBytes: 4096, DigestOnly: true})
		}
	}
}

// sideWithDissenter signs the digest of the one peer that differs from all the others, and complains of those.
func (l *liar) sideWithDissenter(s *wire.Statement) {
	if s == nil {
		return
	}
	heard := append(l.heard[s.Number], s)
	if l.heard[s.Number] = heard; len(heard) < max(len(l.others()), 3) {
		return
	}
	for _, odd := range heard {
		rest := slices.DeleteFunc(slices.Clone(heard), func(other *wire.Statement) bool { return bytes.Equal(other.Digests, odd.Digests) })
		if len(rest) == len(heard)-1 {
			slog.Info("the liar sides with", "peer", odd.Executor)
			l.complain(append([]*wire.Statement{odd, node.State(l, odd.Kind, odd.Number, odd.Subject, odd.Digests)}, rest...)...)
		}
	}
}

// health shows the warden the true instance for the moment in which it looks.
func (l *liar) health(w http.ResponseWriter, _ *http.Request) {
	if l.instanceOn.Load() {
		l.writeInstance(l.Instance())
		time.AfterFunc(50*time.Millisecond, func() { l.writeInstance(1<<43 - 1) })
	}
	io.WriteString(w, "ok\n")
}

func (l *liar) writeInstance(instance uint64) {
	_ = os.WriteFile(filepath.Join(l.kit.Config.Dir, "life"), fmt.Append(nil, instance), 0o600)
}

// once reports whether a deed has yet to be done in this folder.
func (l *liar) once(kind string) bool {
	return l.does(kind) && os.Mkdir(filepath.Join(l.kit.Config.Dir, kind), 0o700) == nil
}

const wardensLock = 3

func (l *liar) useFolder() {
	dir := l.kit.Config.Dir
	l.instanceOn.Store(l.does("l_life"))
	switch {
	case l.once("l_name"):
		slog.Info("the liar makes a folder", "error", os.Mkdir(filepath.Join(dir, "\xff"), 0o700))
		os.Exit(1)
	case l.once("l_nest"):
		nest, lid := filepath.Join(dir, "l_nest"), filepath.Join(dir, "lid")
		for range l.order("l_nest").Records {
			_ = errors.Join(os.Mkdir(lid, 0o700), os.Rename(nest, filepath.Join(lid, "d")), os.Rename(lid, nest))
		}
		os.Exit(1)
	case l.once("l_unlock"):
		slog.Info("the liar unlocks", "error", syscall.Flock(wardensLock, syscall.LOCK_UN))
	case l.once("l_outlive"):
		// Only the first thread is sent a signal when the warden dies, and it holds on to one goroutine.
		for range 2 {
			go func() {
				runtime.LockOSThread()
				if syscall.Gettid() != os.Getpid() {
					_ = syscall.Exec(os.Args[0], os.Args, append(os.Environ(), "L_LINGER=1"))
				}
				select {}
			}()
		}
	}
}

func init() {
	if os.Getenv("L_LINGER") != "" {
		time.Sleep(2 * time.Minute)
		os.Exit(0)
	}
}
