package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/numbering"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

const (
	// wallSlack is how far ahead of true time the stamps of a burst of rounds may be.
	wallSlack = 10 * time.Millisecond
	// leaseTable begins the key of a lease's record (spec/SPEC.md §2).
	leaseTable = 'l'
)

// oracle knows what is true. It executes each round on a model of its own the
// moment that any monitor hands it out, and shares no code with the host.
type oracle struct {
	w *world
	truth
	previews map[previewBy][]byte
	// ahead has the rounds that a liar was sent before anybody was sent those that precede them.
	ahead []handout

	attempts []*attempt
	bundles  map[bundleID]*bundle
	checks   leadChecks
	// confirmed is the last round with a write that a client has been answered.
	confirmed       uint64
	leaseTimeRoseAt time.Duration
	// expiredAt has the time at which each session or lease ran out, ascending.
	expiredAt []time.Duration
	// lastWriteSentAt is the latest time at which a write that has been ordered was sent.
	lastWriteSentAt time.Duration

	// view is the newest that any leader has announced.
	view   *wire.View
	viewAt time.Duration
}

// truth is what follows from the rounds alone.
type truth struct {
	machine variant.Machine
	// rounds has every one from round 1, and last is the latest.
	rounds      []pastRound
	last        *wire.Round
	contents    contents
	checkpoints map[uint64]checkpoint
	// terms has the true time before which each live session or lease may not end.
	terms       map[uint64]time.Duration
	sessionTTLs map[uint64]uint32
	// deadlines has those of the live leases, in lease time.
	deadlines map[uint64]uint64
	// seatedAs has the incarnation in which each executor last took a seat.
	seatedAs         map[string]uint64
	decommissionings []decommissioning
}

// pastRound is a round that has been handed out.
type pastRound struct {
	*wire.Round
	hash []byte
	cuts uint64
	view variant.View
}

type checkpoint struct{ round, sum uint64 }

type bundleID struct {
	gateway string
	id      uint64
}

// bundle is what a gateway submitted, and what executors have answered.
type bundle struct {
	calls   []meta.Call
	round   uint64
	ballots []ballot
	// placed says that it is not in that round, but after it. It was submitted for the term at submittedAt.
	placed      bool
	term        uint64
	submittedAt time.Duration
}

type ballot struct {
	by      *site
	replies [][]byte
}

// verdict is what the oracle knows of an attempt.
type verdict struct {
	bundle   *bundle
	position int
	// expected is its reply, once it has been ordered.
	expected []byte
	answered bool
	// voted says that the answer was not a gateway's own.
	voted   bool
	refused bool
}

func newOracle(w *world) *oracle {
	checks := leadChecks{sentAt: map[uint64]time.Duration{}, answered: map[followerIn]time.Duration{}}
	return &oracle{w: w, truth: newTruth(), checks: checks, bundles: map[bundleID]*bundle{}, previews: map[previewBy][]byte{}}
}

func newTruth() truth {
	machine, _ := model.New().Start(0, 0) // the model never fails
	return truth{
		machine: machine, seatedAs: map[string]uint64{}, checkpoints: map[uint64]checkpoint{},
		terms: map[uint64]time.Duration{}, sessionTTLs: map[uint64]uint32{}, deadlines: map[uint64]uint64{},
	}
}

func (o *oracle) sent(r *request) *attempt {
	a := &attempt{request: r, serial: uint64(len(o.attempts)), sentAt: o.w.now, confirmed: o.confirmed}
	o.attempts = append(o.attempts, a)
	return a
}

func (o *oracle) submitted(submitted *wire.Bundle, term uint64) {
	id := bundleID{submitted.Gateway, submitted.Id}
	b := o.bundles[id]
	if b == nil {
		b = new(bundle)
		o.bundles[id] = b
	}
	b.calls, b.term, b.submittedAt = nil, term, o.w.now
	for item := range wire.Items(submitted.Calls) {
		var call meta.Call
		if err := call.Decode(string(item)); err != nil {
			o.w.violate(WellMannered, "%s submitted a malformed call", submitted.Gateway)
		}
		a := o.attempts[call.Cursor]
		if call.Unanswered != a.Unanswered {
			o.w.violate(Once, "%s submitted %v without its Unanswered", submitted.Gateway, a)
		}
		a.bundle, a.position = b, len(b.calls)
		b.calls = append(b.calls, call)
	}
}

// handout is a round as one monitor sent it.
type handout struct {
	by string
	*wire.Delivery
}

// handedOut judges each round as soon as all before it are known. A liar may ask
// for the rounds from any number on, so what it is sent may have to wait.
func (o *oracle) handedOut(h handout, to *site) {
	due := func(h handout) bool { return h.Number <= uint64(len(o.rounds))+1 }
	if to.lied && !due(h) {
		o.ahead = append(o.ahead, h)
		return
	}
	o.delivered(h.by, h.Delivery)
	for {
		i := slices.IndexFunc(o.ahead, due)
		if i < 0 {
			return
		}
		next := o.ahead[i]
		o.ahead = slices.Delete(o.ahead, i, i+1)
		o.delivered(next.by, next.Delivery)
	}
}

// delivered follows the log. Whatever a monitor hands out is committed for good.
func (o *oracle) delivered(by string, d *wire.Delivery) {
	encoded := d.Round
	if len(encoded) == 0 {
		encoded = o.previews[previewBy{by, d.Number}]
	}
	hash := wire.RoundHash(d.PreviousHash, d.Number, encoded)
	switch known := uint64(len(o.rounds)); {
	case !bytes.Equal(hash, d.Hash):
		o.w.violate(WellMannered, "%s delivered round %d under a hash that is not its own", by, d.Number)
		return
	case d.Number <= known && bytes.Equal(hash, o.rounds[d.Number-1].hash):
		return
	case d.Number != known+1 || known > 0 && !bytes.Equal(d.PreviousHash, o.rounds[known-1].hash):
		o.w.violate(Durable, "%s delivered a round %d that is not on the chain of the %d delivered before", by, d.Number, known)
		return
	}
	o.countOverruled(d.Number, encoded)
	o.w.mix(binary.BigEndian.Uint64(hash))
	round := new(wire.Round)
	if err := proto.Unmarshal(encoded, round); err != nil {
		o.w.violate(WellMannered, "round %d is malformed", d.Number)
	}
	if round.WallTime <= o.last.GetWallTime() || round.LeaseTime < o.last.GetLeaseTime() || stampOf(round) > o.w.now+wallSlack {
		o.w.violate(Timely, "round %d is stamped %v and %d, backward or ahead of true time", d.Number, stampOf(round), round.LeaseTime)
	}
	if round.LeaseTime > o.last.GetLeaseTime() {
		o.leaseTimeRoseAt = o.w.now
	}
	o.follow(pastRound{Round: round, hash: hash, cuts: d.Cuts})
	for _, e := range round.GetControl().GetEjections() {
		o.ejected(e, stampOf(round))
	}
	for _, dissent := range round.GetControl().GetDissents() {
		o.dissented(dissent)
	}
	for range round.GetControl().GetClosed() {
		o.w.count("dissents closed")
	}
}

func (o *oracle) countOverruled(number uint64, committed []byte) {
	for _, monitor := range o.w.cell.Monitors {
		if shown := o.previews[previewBy{monitor, number}]; shown != nil && !bytes.Equal(shown, committed) {
			o.w.count("previews overruled")
		}
	}
}

func (o *oracle) follow(r pastRound) {
	o.rounds, o.last = append(o.rounds, r), r.Round
	number := uint64(len(o.rounds))
	o.noteDecommissionings(number, r.Control)
	o.execute(number, r.Round)
	if r.LeapAt != 0 {
		o.leap(r.Round)
	}
	if r.cuts != 0 {
		o.checkpoints[r.cuts] = checkpoint{number, o.contents.sum}
	}
}

// leap goes on with a new machine, whose base is where the line of numbers is at the round's date.
func (o *oracle) leap(round *wire.Round) {
	o.w.count("leaps")
	date := time.UnixMilli(round.LeapAt)
	if date.Sub(epoch) < o.lastWriteSentAt || date.Sub(epoch) > o.w.now+wallSlack {
		o.w.violate(Timely, "a leap is dated %v, before the last write or ahead of true time", date.Sub(epoch))
	}
	machine := o.machine.(*model.Machine)
	var base uint64
	for r := range machine.Export().All() {
		if string(r.Key) == numbering.GlobalsKey {
			base, _ = binary.Uvarint(r.Value)
		}
	}
	records := machine.Leap(numbering.LineAt(date) - base)
	o.contents.apply(records)
	store := model.New()
	_ = store.Load(records) // the model never fails
	o.machine, _ = store.Start(round.LeaseTime, 0)
}

func stampOf(round *wire.Round) time.Duration { return time.Unix(0, round.WallTime).Sub(epoch) }

func (o *oracle) execute(number uint64, round *wire.Round) {
	step := variant.Round{
		Number: number, Rules: wire.RulesOf(round), WallTime: round.WallTime, LeaseTime: round.LeaseTime, Purge: round.Purge,
		Writes: o.order(number, round.Writes),
	}
	copy(step.Seed[:], round.Seed)
	for pair := range slices.Chunk(round.Decisions, 2) {
		step.Decisions = append(step.Decisions, variant.Timer{ID: pair[0], Deadline: pair[1]})
	}
	var results variant.Results
	view, _ := o.machine.Apply(&step, nil, 0, &results) // the model never fails
	o.rounds[number-1].view = view
	o.contents.apply(results.Changes)
	for i, decision := range step.Decisions {
		if !slices.Contains(results.Void, i) {
			o.expired(decision.ID, number)
		}
	}
	for i, call := range step.Writes {
		o.wrote(o.attempts[call.Cursor], results.Reply(i))
	}
	for c := range results.Changes.All() {
		if c.Deleted && c.Key[0] == leaseTable {
			delete(o.deadlines, binary.BigEndian.Uint64(c.Key[1:]))
		}
	}
}

// order notes the round that bundles landed in, and returns their calls.
func (o *oracle) order(number uint64, bundles []*wire.Bundle) (calls []meta.Call) {
	for _, ordered := range bundles {
		b := o.bundles[bundleID{ordered.Gateway, ordered.Id}]
		if b.round != 0 {
			o.w.violate(Once, "a bundle of %s is in rounds %d and %d", ordered.Gateway, b.round, number)
		}
		b.round, calls = number, append(calls, b.calls...)
	}
	return calls
}

func (o *oracle) expired(timer, round uint64) {
	if term := o.terms[timer]; o.w.now < term {
		o.w.violate(Timely, "round %d ends session or lease %d, %v before its holder's time is up", round, timer, term-o.w.now)
	}
	delete(o.terms, timer)
	o.expiredAt = append(o.expiredAt, o.w.now)
	o.w.count("expiries")
}

// wrote takes the reply that a write was given in its round.
func (o *oracle) wrote(a *attempt, encoded []byte) {
	if a.expected != nil {
		o.w.violate(Once, "%v was ordered twice: its gateway sent again what was not absent", a)
	}
	a.expected = encoded
	o.lastWriteSentAt = max(o.lastWriteSentAt, a.sentAt)
	var reply meta.Reply
	_ = reply.Decode(string(encoded)) // the model's replies are well formed
	switch {
	case a.refused:
		o.w.violate(Truthful, "%v was refused, and then ordered in round %d", a, a.bundle.round)
	case reply.Code.Refused():
	case a.outcome == nil || !a.Op.NeedsID():
		a.outcome = encoded
		o.granted(a, &reply)
	case !bytes.Equal(a.outcome, encoded):
		o.w.violate(Once, "%v ran again: it gave %x, and now %x", a, a.outcome, encoded)
	default:
		o.w.count("retries answered from their record")
	}
}

// granted starts or extends a term from the moment that the holder sent its request.
func (o *oracle) granted(a *attempt, reply *meta.Reply) {
	timer, ttlMillis := reply.Lease.ID, a.TTL
	switch a.Op {
	case meta.OpOpenSession:
		timer, o.sessionTTLs[reply.Session] = reply.Session, a.TTL
	case meta.OpKeepAlive:
		timer, ttlMillis = a.Session, o.sessionTTLs[a.Session]
	}
	if reply.Lease.ID != 0 {
		o.deadlines[reply.Lease.ID] = reply.Lease.Deadline
	}
	if reply.Code == meta.OK && timer != 0 {
		o.terms[timer] = max(o.terms[timer], a.sentAt+time.Duration(ttlMillis)*time.Millisecond)
	}
}

// answered judges the reply that a gateway has just released.
func (o *oracle) answered(serial uint64, reply []byte) *attempt {
	w, a, code := o.w, o.attempts[serial], meta.Code(reply[0])
	if a.answered {
		w.violate(WellMannered, "%v was answered twice", a)
	}
	a.answered = true
	a.voted = !fromGateway(code)
	switch {
	case fromGateway(code):
		w.count("errors: " + code.String())
		if a.refused = code != meta.OutcomeUnknown && !a.Op.IsRead(); a.refused && a.expected != nil {
			w.violate(Truthful, "%v was refused with %v, but is in round %d", a, code, a.bundle.round)
		}
	case a.Op.IsRead() && a.expected != nil && (a.bundle.round < a.confirmed || a.backers(reply) >= 2 && !bytes.Equal(reply, a.expected)):
		w.violate(Fresh, "%v got %x, not the %x of round %d; round %d had been confirmed", a, reply, a.expected, a.bundle.round, a.confirmed)
	case a.bundle.placed && !o.wasConfirmed(a.bundle):
		w.violate(Fresh, "%v was answered before a majority had shown that its leader still led", a)
	case !bytes.Equal(reply, a.expected):
		w.violate(Voted, "%v got %x, not %x", a, reply, a.expected)
	case a.backers(reply) < 2:
		w.violate(Voted, "%v got a reply that fewer than two variants had sent", a)
	case a.Op.IsRead():
		w.count("reads")
	default:
		w.count("writes")
		o.confirmed = max(o.confirmed, a.bundle.round)
	}
	return a
}

// backers counts the variants whose holders have sent this reply to the attempt.
func (a *attempt) backers(reply []byte) int {
	var variants []string
	for _, b := range a.bundle.ballots {
		if a.position < len(b.replies) && bytes.Equal(b.replies[a.position], reply) && b.by.held && !slices.Contains(variants, b.by.Variant) {
			variants = append(variants, b.by.Variant)
		}
	}
	return len(variants)
}
