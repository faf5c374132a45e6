package sim

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// The attack is short, because Go's fuzzer gives an input only ten seconds.
	bootLasts, attackLasts = 1500 * time.Millisecond, 2500 * time.Millisecond
	// After ageingLasts the first checkpoints are forgotten, so that an empty executor must resync.
	ageingLasts = 12 * time.Second
	maxMoves    = 32
	// A volley is so many forgeries at once. Each kind keeps so many samples to forge from.
	volleySize, samplesKept = 24, 16
)

var bodies = new(wire.Message).ProtoReflect().Descriptor().Fields()

// forgeable lists what node.Admit takes from an executor, with a kind of node that it takes it for.
var forgeable = func() (routes []route) {
	for i := range bodies.Len() {
		for _, to := range []node.Kind{node.Monitor, node.Gateway, node.Executor} {
			if body := bodies.Get(i); body.Message() != nil && executorMaySend(body, to) {
				routes = append(routes, route{body, to})
			}
		}
	}
	return routes
}()

type route struct {
	body protoreflect.FieldDescriptor
	to   node.Kind
}

func executorMaySend(body protoreflect.FieldDescriptor, to node.Kind) bool {
	liar, m := &site{Peer: &node.Peer{ID: "e1", Kind: node.Executor}}, new(wire.Message)
	liar.rekey(1)
	m.ProtoReflect().Mutable(body)
	if vote := m.GetVote(); vote != nil {
		vote.Statement = new(wire.Statement)
	}
	sign(m, liar.Peer)
	return node.Admit(liar.Peer, to, m) == nil
}

// sign makes a message's statement the liar's own, and just well enough formed to be admitted.
func sign(m *wire.Message, liar *node.Peer) {
	if r := m.GetReplies(); r != nil {
		r.Statement = &wire.Statement{Kind: wire.Statement_REPLY, Digests: wire.ReplyDigests(r.Gateway, r.Replies)}
	}
	for _, s := range statementsIn(m) {
		if s != nil {
			signStatement(s, liar)
		}
	}
}

func signStatement(s *wire.Statement, liar *node.Peer) {
	const digestBytes = len(wire.Digest{})
	for len(s.Digests) == 0 || len(s.Digests)%digestBytes != 0 {
		s.Digests = append(s.Digests, 0)
	}
	s.Executor, s.Incarnation = liar.ID, liar.Incarnation
	s.Signature = liar.Key.(key).sign(s.Signed())
}

// A move is one step of the attacker's script.
type move struct {
	route
	action action
	// A forgery is a real message with so many fields altered, and the patch decoded over it.
	alterations int
	patch       []byte
}

type action byte

const (
	// volley sends forgeries that nobody asked for.
	volley action = iota
	// tamper forges half of the liars' own messages of a kind from then on, and so their answers too.
	tamper
	// upset strikes an honest node, once a script: the leader is killed, or an executor wiped.
	upset
)

// wipes reports whether the first upset is a wipe. It is if its route leads to executors.
func wipes(moves []move) bool {
	i := slices.IndexFunc(moves, func(m move) bool { return m.action == upset })
	return i >= 0 && moves[i].to == node.Executor
}

// parseMoves reads three bytes and a patch, led by its length, for each move.
func parseMoves(script []byte) (moves []move) {
	for len(script) >= 4 && len(moves) < maxMoves {
		end := min(4+int(script[3]), len(script))
		moves = append(moves, move{
			route: forgeable[int(script[0])%len(forgeable)], action: action(script[1]) % (upset + 1),
			alterations: int(script[2] % 4), patch: script[4:end],
		})
		script = script[end:]
	}
	return moves
}

// attacker runs every executor of one variant, holds their keys, and overhears all the others.
type attacker struct {
	*storm
	samples    map[protoreflect.FieldDescriptor][]*wire.Message
	statements []*wire.Statement
	tampering  map[protoreflect.FieldDescriptor]move
	upsetOnce  bool
}

// attack plays the moves in place of a storm, and then demands the usual recovery.
func attack(w *world, moves []move) {
	a := &attacker{storm: w.storm, samples: map[protoreflect.FieldDescriptor][]*wire.Message{}, tampering: map[protoreflect.FieldDescriptor]move{}}
	from := bootLasts
	if wipes(moves) {
		from = ageingLasts
	}
	a.kinds, a.ends, w.intercept = []strike{{"none", func(*storm) {}}}, from+attackLasts, a.intercept
	for _, liar := range a.liars {
		liar.lied = true
	}
	for i, m := range moves {
		w.runUntil(from + attackLasts*time.Duration(i)/time.Duration(len(moves)))
		a.play(m)
	}
	w.runUntil(a.ends)
	w.intercept = nil
	w.awaitCalm()
}

func (a *attacker) play(m move) {
	switch {
	case m.action == tamper:
		a.tampering[m.body] = m
	case m.action == upset && !a.upsetOnce:
		if a.upsetOnce = true; m.to != node.Executor {
			a.stop(a.leader())
			return
		}
		victim := a.badDisks[1]
		if victim.lied {
			victim = a.badDisks[2]
		}
		a.stop(victim)
		a.trouble(0, victim)
		victim.disk, victim.diskHarmed = newDisk(), true
	default:
		for range volleySize {
			a.send(m)
		}
	}
}

func (a *attacker) intercept(from *process, m *wire.Message) *wire.Message {
	if from.self.Kind != node.Executor {
		return m
	}
	frame := m.ProtoReflect()
	body := frame.WhichOneof(frame.Descriptor().Oneofs().Get(0))
	a.samples[body] = keepLatest(a.samples[body], m)
	for _, s := range []*wire.Statement{m.GetStatement(), m.GetCheckpointPart().GetStatement(), m.GetRange().GetStatement()} {
		if s != nil {
			a.statements = keepLatest(a.statements, s)
		}
	}
	if rule, ok := a.tampering[body]; ok && from.site.lied && a.oneIn(2) {
		return a.forge(m, rule, from.self)
	}
	return m
}

func keepLatest[T any](list []T, item T) []T {
	return append(list[max(len(list)+1-samplesKept, 0):], item)
}

func (a *attacker) send(m move) {
	liar, to, sample := pick(a.world, a.liars...).running, pick(a.world, a.sitesOf(m.to)...), new(wire.Message)
	if m.to == node.Monitor && !a.oneIn(4) {
		to = a.leader()
	}
	if samples := a.samples[m.body]; len(samples) > 0 {
		sample = pick(a.world, samples...)
	}
	if liar == nil {
		return
	}
	if e := liar.ends[to.index]; e != nil && e.announced {
		forged := a.forge(sample, m, liar.self)
		a.oracle.watch(liar, to, forged)
		e.send(forged)
	}
}

func (a *attacker) forge(sample *wire.Message, m move, liar *node.Peer) *wire.Message {
	a.count("forgeries")
	forged := proto.CloneOf(sample)
	body := forged.ProtoReflect().Mutable(m.body).Message()
	if complaint := forged.GetComplaint(); complaint != nil && len(a.statements) > 0 {
		for range wire.SeatCount {
			complaint.Statements = append(complaint.Statements, proto.CloneOf(pick(a.world, a.statements...)))
		}
		complaint.Belied = proto.CloneOf(complaint.Statements[len(complaint.Statements)-1]) // slander
	}
	for range m.alterations {
		a.alter(body)
	}
	// What precedes a patch's first flaw is enough.
	_ = proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}.Unmarshal(m.patch, body.Interface())
	if r := forged.GetRange(); r.GetStatement() != nil && a.oneIn(2) {
		r.Statement.Digests = r.Digest()
	}
	sign(forged, liar)
	for _, s := range forged.GetComplaint().GetStatements() {
		if a.oneIn(3) {
			signStatement(s, pick(a.world, a.liars...).Peer)
		}
	}
	return forged
}

// FuzzHostileExecutor has one variant send signed forgeries to a live cell. No
// node may panic or fail, no promise may break, and the cell must come back to health.
func FuzzHostileExecutor(f *testing.F) {
	for i := range byte(len(forgeable)) {
		f.Add(uint64(i), []byte{i, byte(upset), 0, 0, i, byte(tamper), 1, 0, i, byte(volley), 0, 0, i, byte(volley), 1, 0, i, byte(volley), 3, 2, 1 << 3, 0x7f})
	}
	for seed := range uint64(3) {
		const otherRecords = "\x12\x04\x01\x02iX"
		i := byte(slices.Index(forgeable, route{bodies.ByName("range"), node.Executor}))
		f.Add(seed, append([]byte{i, byte(tamper), 0, byte(len(otherRecords))}, otherRecords+string([]byte{i, byte(upset), 0, 0, 0, 0, 0, 0})...))
	}
	var everything []byte
	for i := range byte(maxMoves) {
		everything = append(everything, i, i%5, 1+i%3, 0)
	}
	f.Add(uint64(1), everything)
	f.Fuzz(func(t *testing.T, seed uint64, script []byte) {
		t.Parallel()
		play := func(trace io.Writer) error {
			_, err := simulate(seed, trace, func(w *world) { attack(w, parseMoves(script)) })
			return err
		}
		if play(nil) != nil {
			var trace bytes.Buffer
			err := play(&trace)
			t.Fatalf("%v\n%s", err, &trace)
		}
	})
}
