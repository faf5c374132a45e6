package voter

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// TestTranscripts plays the scenarios in testdata. "gateway" starts a voter that
// knows the seats named; "do" goes on with it. The transcript is all that the
// voter sends and delivers, after the command that caused it.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var w *world
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "gateway" {
				w = &world{view: &wire.View{Term: 1, Leader: "m1"}}
				w.voter = New(w)
				var seats []string
				for _, arg := range d.CmdArgs {
					seats = append(seats, arg.Key)
				}
				w.announce(w.view.Epoch+1, seats)
			}
			w.out.Reset()
			for w.command = range strings.Lines(d.Input) {
				w.do(t, strings.Fields(w.command))
				w.voter.Flush()
			}
			return fmt.Sprintf("%s%d unanswered", &w.out, w.voter.pendingCalls)
		})
	})
}

// world is a voter's monitor, executors and client.
type world struct {
	node.Env
	voter   *Voter
	view    *wire.View
	command string
	out     strings.Builder
	// These are as the voter last told the leader.
	omissions     string
	answeredBelow uint64
}

func (w *world) do(t *testing.T, words []string) {
	switch verb, args := words[0], words[1:]; verb {
	case "submit":
		op := map[string]meta.Op{"read": meta.OpList, "write": meta.OpCreate}[args[0]]
		w.voter.Submit(Request{Op: op, Call: []byte("call"), To: w})
	case "reply", "relay":
		w.reply(verb, args[0], args[1], args[2:])
	case "view":
		w.announce(w.view.Epoch+1, args)
	case "stale-view":
		w.announce(w.view.Epoch-1, args)
	case "deposed-view":
		w.announceAsDeposed(args[0], args[1:])
	case "lead":
		w.view = &wire.View{Term: w.view.Term + 1, Leader: args[0], Epoch: w.view.Epoch, Seats: w.view.Seats}
		w.receive(args[0], &wire.Message{Body: &wire.Message_View{View: w.view}})
	case "lose":
		w.voter.Link(&node.Peer{ID: args[0]}, false)
	case "link":
		w.voter.Link(&node.Peer{ID: args[0]}, true)
	case "refuse": // the latest bundle, unless a third word names another
		refusal := &wire.Refusal{Reason: wire.Refusal_Reason(wire.Refusal_Reason_value[args[1]]), Bundles: []uint64{w.voter.nextID}}
		refusal.Absent = args[1] == "ABSENT"
		if len(args) > 2 {
			refusal.Bundles[0], _ = strconv.ParseUint(args[2], 10, 64)
		}
		w.receive(args[0], &wire.Message{Body: &wire.Message_Refusal{Refusal: refusal}})
	case "confirm": // the latest bundle, after a round, whose hash a third word may give
		confirmation := &wire.Confirmation{RoundHash: []byte(strings.Join(args[2:], "")), Bundles: []uint64{w.voter.nextID}}
		confirmation.Round, _ = strconv.ParseUint(args[1], 10, 64)
		w.receive(args[0], &wire.Message{Body: &wire.Message_Confirmation{Confirmation: confirmation}})
	case "spare":
		w.receive(w.view.Leader, &wire.Message{Body: &wire.Message_Spared{Spared: &wire.Spared{Executor: args[0], Bundles: []uint64{w.voter.nextID}}}})
	case "run": // as wait, while the leader is heard
		d, _ := time.ParseDuration(args[0])
		for range d / node.Tick {
			w.receive(w.view.Leader, &wire.Message{Body: &wire.Message_View{View: w.view}})
			w.voter.Tick()
		}
	case "answered":
		w.note("bundles below %d are answered", w.answeredBelow)
	case "wait":
		d, _ := time.ParseDuration(args[0])
		for range d / node.Tick {
			w.voter.Tick()
		}
	default:
		t.Fatalf("unknown command %q", verb)
	}
}

func (w *world) receive(monitor string, m *wire.Message) { w.voter.Receive(&node.Peer{ID: monitor}, m) }

// announceAsDeposed sends a view of the term before, which is further on in every other way.
func (w *world) announceAsDeposed(leader string, seats []string) {
	present := w.view
	w.view = &wire.View{Term: present.Term - 1, Leader: leader}
	w.announce(present.Epoch+1, seats)
	w.view = present
}

// announce sends a view. A seat is "-" if empty, and "c1@10" if c1 counts after
// round 10. It is held by the first incarnation, or by the second if it is "c1+".
func (w *world) announce(epoch uint64, seats []string) {
	w.view = &wire.View{Term: w.view.Term, Leader: w.view.Leader, Epoch: epoch}
	for _, name := range seats {
		seat := new(wire.Seat)
		if id, after, _ := strings.Cut(name, "@"); id != "-" {
			rebuilt := uint64(strings.Count(id, "+"))
			id = strings.TrimRight(id, "+")
			seat = &wire.Seat{Executor: id, Variant: id[:1], Incarnation: 1 + rebuilt}
			seat.AfterRound, _ = strconv.ParseUint(after, 10, 64)
			w.voter.Link(&node.Peer{ID: id}, true)
		}
		w.view.Seats = append(w.view.Seats, seat)
	}
	w.receive(w.view.Leader, &wire.Message{Body: &wire.Message_View{View: w.view}})
}

// reply answers the latest bundle in round 10, unless options such as round=3 say otherwise.
func (w *world) reply(way, executor, text string, options []string) {
	given := map[string]string{}
	for _, option := range options {
		key, value, _ := strings.Cut(option, "=")
		given[key] = value
	}
	number := func(key string, usual uint64) uint64 {
		n, _ := strconv.ParseUint(cmp.Or(given[key], fmt.Sprint(usual)), 10, 64)
		return n
	}
	replies := []*wire.Reply{{
		Bundle: number("bundle", w.voter.nextID), Round: number("round", 10), RoundHash: []byte(given["hash"]),
		Replies: append(wire.AppendItem(nil, []byte(text)), make([]byte, number("size", 0))...),
	}}
	if calls := given["calls"]; calls != "" { // it was placed
		digest := wire.Hash(wire.AppendItem(nil, []byte(map[string]string{"own": "call"}[calls])))
		replies[0].CallsDigest = digest[:]
	}
	from := &node.Peer{ID: executor, Incarnation: number("incarnation", 1)}
	from.Key = testKey(executor)
	statement := &wire.Statement{Kind: wire.Statement_REPLY, Executor: executor, Incarnation: from.Incarnation, Digests: wire.ReplyDigests("g1", replies)}
	if given["signs"] == "other" {
		statement.Digests[len(statement.Digests)-1]++
	}
	statement.Signature = append([]byte(cmp.Or(given["key"], executor)), statement.Signed()...)
	if given["signs"] == "nothing" {
		statement = nil
	}
	if way == "relay" {
		relay := &wire.Relay{Executor: executor, Incarnation: from.Incarnation, Replies: replies, Statement: statement}
		w.receive(w.view.Leader, &wire.Message{Body: &wire.Message_Relay{Relay: relay}})
		return
	}
	w.voter.Receive(from, &wire.Message{Body: &wire.Message_Replies{Replies: &wire.Replies{Replies: replies, Statement: statement}}})
}

// testKey signs by prefixing its name.
type testKey string

func (k testKey) Verify(message, signature []byte) bool {
	return string(signature) == string(k)+string(message)
}

func (w *world) note(format string, args ...any) {
	fmt.Fprintf(&w.out, "%s => %s\n", strings.TrimSpace(w.command), fmt.Sprintf(format, args...))
}

func (w *world) Self() *node.Peer   { return &node.Peer{ID: "g1"} }
func (w *world) Random([]byte)      {}
func (w *world) Now() time.Duration { return w.voter.ticks.Duration() }

func (w *world) Wall() time.Time { return time.Unix(0, 0) }

func (w *world) Send(to string, m *wire.Message) {
	for _, bundle := range m.GetSubmission().GetBundles() {
		w.note("send %s %d to %s", map[bool]string{false: "bundle", true: "relayed bundle"}[bundle.Relay], bundle.Id, to)
	}
	for _, u := range m.GetSubmission().GetUnresolved() {
		w.note("ask %s about bundle %d of term %d", to, u.Bundle, u.Term)
	}
	if submission := m.GetSubmission(); submission != nil {
		w.submitted(submission)
	}
	if ballots := m.GetDispute().GetBallots(); ballots != nil {
		w.note("tell %s that %s contradicts %s and %s", to, ballots[0].Executor, ballots[1].Executor, ballots[2].Executor)
	}
}

// submitted notes a receipt that differs from the last.
func (w *world) submitted(s *wire.Submission) {
	w.answeredBelow = s.AnsweredBelow
	if s.Receipt == nil {
		return
	}
	var omissions []string
	for _, omission := range s.Receipt.Omissions {
		omissions = append(omissions, fmt.Sprintf("%s owes rounds %d to %d", omission.Executor, omission.Delivered+1, omission.Due))
	}
	text := cmp.Or(strings.Join(omissions, ", "), "nothing is owed")
	if text != w.omissions || omissions == nil {
		w.omissions = text
		w.note("at %v %s", w.Now(), text)
	}
}

func (w *world) Deliver(_ uint64, reply []byte) {
	if _, refused := meta.RefusalIn(reply); refused || len(reply) == 1 {
		w.note("answer %v", meta.Code(reply[0]))
		return
	}
	w.note("release %q", reply)
}
