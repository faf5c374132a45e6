package gateway

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

const (
	// topPatience is how long the checks of topnames.go may take.
	topPatience = 3 * time.Second
	// maxRechecks is how often a write is checked again, because it has failed a guard that its check had added.
	maxRechecks = 64
	// nobody is a user who is no operator.
	nobody = 65534
)

// heldBack are those requests of one frame or call that await a check, and the
// later ones whose paths begin alike, which must not overtake them. It belongs to the actor.
type heldBack struct {
	who        *identity
	requests   []heldRequest
	beginnings map[writtenName]bool
}

type heldRequest struct {
	voter.Request
	write topWrite
	// check is nil if the request only keeps its turn.
	check    topCheck
	rechecks int
	// failed is the form in which it was last sent, if it is being checked again.
	failed []byte
}

// admitted is what the actor needs to know of a request, so that it need not decode it.
type admitted struct {
	op     meta.Op
	weight meta.Weight
	// newTop is the top-level name that may need a voucher afterwards, if any.
	newTop string
	check  topCheck
}

func (g *gateway) describe(who *identity, r *meta.Request) admitted {
	a := admitted{op: r.Op, weight: r.Weight(), check: g.topCheckFor(who, r)}
	if g.cellIndex > 0 {
		a.newTop = strings.Clone(topNameOf(r))
	}
	return a
}

// submit gives a call to the intake, unless it holds it until release.
func (h *heldBack) submit(a admitted, call []byte, to voter.Recipient, tag uint64) {
	r, check := voter.Request{Op: a.op, Weight: a.weight, Call: call, To: to, Tag: tag}, a.check
	if a.newTop != "" {
		r.To = h.who.gateway.withVoucher(a.newTop, r)
	}
	if check == nil && h.requests == nil {
		h.who.conn.Submit(r)
		return
	}
	request := h.who.conn.RequestIn(r)
	beginnings := beginningsOf(request)
	if check == nil && !slices.ContainsFunc(beginnings, func(n writtenName) bool { return h.beginnings[n] }) {
		h.who.conn.Submit(r)
		return
	}
	if h.beginnings == nil {
		h.beginnings = map[writtenName]bool{}
	}
	for _, beginning := range beginnings {
		h.beginnings[beginning] = true
	}
	h.requests = append(h.requests, heldRequest{Request: r, write: topWrite{request, h.who}, check: check})
}

func beginningsOf(r *meta.Request) (beginnings []writtenName) {
	for _, name := range [...]writtenName{{r.At, r.Path}, {r.ToAt, r.ToPath}} {
		if steps := name.steps(); len(steps) > 0 {
			beginnings = append(beginnings, writtenName{max(name.at, meta.Root), steps[0]})
		}
	}
	return beginnings
}

// release begins the checks.
func (h *heldBack) release() {
	if h.requests != nil {
		go h.who.gateway.checkAndConclude(h.requests)
	}
}

// checkAndConclude runs the checks side by side, and then has the actor take the requests in their order.
func (g *gateway) checkAndConclude(requests []heldRequest) {
	ctx, cancel := context.WithTimeout(context.Background(), topPatience)
	defer cancel()
	ended := make([]chan error, len(requests))
	for i, r := range requests {
		if r.check != nil {
			ended[i] = make(chan error, 1)
			go func() { ended[i] <- r.check(r.write, ctx) }()
		}
	}
	outcomes := make([]error, len(requests))
	for i := range requests {
		if ended[i] == nil {
			continue
		}
		select {
		case outcomes[i] = <-ended[i]:
		case <-ctx.Done():
			outcomes[i] = ctx.Err()
		}
	}
	g.post(func() {
		for i, r := range requests {
			r.conclude(outcomes[i])
		}
	})
}

func (r heldRequest) conclude(outcome error) {
	w := r.write
	switch {
	case outcome == nil:
		r.send(w.Request)
	case outcome == errBreaksWay:
		// The cell must do the refusing, and keep that: this may be the retry of a write that has run.
		forbidden := &meta.Request{Op: meta.OpUnhold, Name: meta.HomesXattr, Session: w.Session, ID: w.ID}
		if w.who.admin {
			forbidden.As = &meta.User{UID: nobody, GID: nobody}
		}
		r.send(forbidden)
	case outcome == errCleared:
		r.To.Deliver(r.Tag, meta.OK.Reply())
	case errors.Is(outcome, meta.Overloaded):
		r.To.Deliver(r.Tag, meta.Overloaded.Reply())
	default:
		r.To.Deliver(r.Tag, meta.NoMajority.Reply())
	}
}

// send submits a request in place of the client's own.
func (r heldRequest) send(request *meta.Request) {
	who := r.write.who
	sent := who.conn.CallFor(request, r.To)
	sent.Tag = r.Tag
	if r.check != nil {
		sent.To = recipient(func(reply []byte) { r.heedRace(sent, reply) })
	}
	who.conn.Submit(sent)
}
