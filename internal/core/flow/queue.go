package flow

import (
	"container/heap"
	"math"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	// The gateways that are pressed share overbooking windows, so that the leader always has work at hand.
	overbooking = 1.25
	// A gateway whose answers are slower than the leader can see may stretch its part by up to mostStretch.
	mostStretch = 8
	// urgentShare is how much of its part renewals and keepalives may have in flight without waiting for a turn.
	urgentShare = 0.75

	// patienceTicks is how long a call may wait, which rides out a pause or an election. Waiting hurts from hurtTicks on.
	patienceTicks = node.Second
	hurtTicks     = 6 * node.Tenth
	// A long queue is worth having only while it spares somebody a refusal. So until calmTicks
	// have passed without one, a name may have only what it sends in shedTicks waiting, or leastQueue.
	calmTicks  = 5 * node.Tenth
	shedTicks  = node.Tenth / 2
	leastQueue = 32
	// A queue that has stayed empty for drainedTicks, with most of the part unused, may be long again.
	// Or a name that sends in bursts would lose most of each for ever.
	drainedTicks = shedTicks / 2
	// standstillTicks without a voted answer is far longer than a round takes.
	standstillTicks = 6 * node.Tenth
	// tellTicks is the time between a gateway's words to the leader.
	tellTicks = node.Tenth / 2

	// Large replies may queue on the links for queueTime and two commits, or else up to queueBytes, at the pace of the last carriedTicks.
	queueTime    = 100 * time.Millisecond
	queueBytes   = 1 << 20
	carriedTicks = node.Second / 2
)

// These are shared by all who are refused, so a refusal allocates nothing.
var (
	// CellFull is the reply to a call for which the cell has no room.
	CellFull   = meta.Refusal{Cause: meta.CellFull, Wait: shedTicks.Duration()}.Reply()
	overPace   = meta.Refusal{Cause: meta.OverPace, Wait: shedTicks.Duration()}.Reply()
	noMajority = meta.NoMajority.Reply()
)

// Cost is what a call counts for.
type Cost struct {
	// Weight counts towards the budget. Price counts towards its name's turns and its pace.
	Weight, Price meta.Weight
	// Urgent is for a renewal or a keepalive.
	Urgent bool
	// Continues says that it is a later step of a request, and takes turns with its name's new ones, however many those are.
	Continues bool
	// Polls says that it only asks how the audit log stands, as an idle archiver does for ever. That leaves a lone user alone.
	Polls bool
}

// Outlet takes the calls that have waited. Each is given to exactly one of these, which must not call the Queue.
type Outlet[Call any] interface {
	Pass(Call)
	Refuse(call Call, reply []byte)
}

// Queue spends a gateway's part of the budget. While that is used up, each name's calls wait
// behind each other, and the names take turns so that all get the same in price (self-clocked fair queueing).
type Queue[Call any] struct {
	outlet Outlet[Call]
	clock  func() time.Duration
	flight
	Company
	// budget is nil before the first view.
	budget *wire.Budget
	// part is the weight that may be in flight, and includes stretch.
	part, stretch float64

	// backlogged has every name with a call waiting. Each is in the line, or else held by its own pace.
	backlogged, held []*Name[Call]
	line             line[Call]
	// front is the furthest place that has been served. A name joins near it, so that being away earns nothing.
	front float64
	// urgent counts the renewals and keepalives that wait, and urgentTurn says whose go first.
	urgent, urgentTurn int
	// crowded says that they wait for room in the cell, and not only for their users' paces.
	crowded bool
	// demand is what the leader has yet to be told, if anything.
	demand *wire.Demand
	// pressed says that calls have waited for the part since the last view.
	pressed bool
}

// flight is what a gateway has sent and not yet answered.
type flight struct {
	now                  node.Ticks
	weight, urgentWeight meta.Weight
	// movedAt is when a call last had a voted answer, or none was in flight. stoodStillAt is the last tick long after that.
	movedAt, stoodStillAt node.Ticks
	// These are about the weight that has been answered in the last carriedTicks, and the bytes of its large replies.
	answered, largeBytes float64
}

// Account counts one name's calls in flight. The voter keeps it up to date.
type Account struct {
	gateway *flight
	weight  meta.Weight
	// shedsUntil is when the name's excess is no longer refused on arrival.
	shedsUntil node.Ticks
}

// IsModest reports whether the name's turns are enough for what it asks. The leader cannot tell, and refuses
// whatever has waited there too long. So such a name's calls are sent once more, into the room that the others' have left.
func (a *Account) IsModest() bool { return a.gateway.now >= a.shedsUntil }

// IsLight reports whether the name has little in flight, so that its second tries may go first without keeping another's out.
func (a *Account) IsLight() bool { return a.weight <= max(a.gateway.weight/4, firstWindow) }

// Sent counts a call.
func (a *Account) Sent(weight meta.Weight, urgent bool) {
	a.weight += weight
	a.gateway.weight += weight
	if urgent {
		a.gateway.urgentWeight += weight
	}
}

// Answered undoes Sent. It is told whether seats gave the answer.
func (a *Account) Answered(weight meta.Weight, urgent, voted bool) {
	a.weight -= weight
	a.gateway.weight -= weight
	if urgent {
		a.gateway.urgentWeight -= weight
	}
	if voted {
		a.gateway.movedAt = a.gateway.now
		a.gateway.answered += float64(weight)
	}
}

// Carried counts the reply to a call that has been answered.
func (a *Account) Carried(bytes int) {
	if bytes >= wire.LargeReplyBytes {
		a.gateway.largeBytes += float64(bytes)
	}
}

// Name is one caller's place in a Queue.
type Name[Call any] struct {
	Account
	Pace
	// calls has renewals and keepalives, then the calls that continue, and then the others.
	calls [3]fifo[waiting[Call]]
	// queued is the price of all those, and served about that of those which left in the last calmTicks.
	queued, served float64
	// continuing is the part of queued that is of calls that continue. The others may pass those by the price of the last, which is othersTurn.
	continuing, othersTurn float64
	// place is the price that it has been served, on the scale of front. due adds its next call, and orders the line.
	place, due float64
	// listed says that it is in the line or among the held. The other two say that it is in the list of that name.
	listed, held, backlogged bool
	// busyAt is the last tick at which it had a call waiting, or the part was in use.
	busyAt node.Ticks
	// Lease time stands still for its renewals until owedUntil, or until they have all been sent.
	owedUntil node.Ticks
}

type waiting[Call any] struct {
	call Call
	Cost
	since node.Ticks
	// offered says that the leader has been told of it.
	offered bool
}

// NewQueue returns a queue that lets everything pass until it has seen a budget.
func NewQueue[Call any](outlet Outlet[Call], clock func() time.Duration) *Queue[Call] {
	return &Queue[Call]{outlet: outlet, clock: clock, part: math.Inf(1), stretch: 1}
}

// Passes reports whether a call may be sent at once. If not, it must be given to Sheds, and then perhaps to Hold.
func (q *Queue[Call]) Passes(n *Name[Call], cost Cost) bool {
	n.gateway = &q.flight
	isWork := !cost.Urgent && !(cost.Polls && n.admin)
	if isWork || n.queued > 0 {
		q.noteWork(&n.Pace, cost.Weight, q.now)
	}
	hasRoom := n.queued == 0 && len(q.line) == 0 && float64(q.weight) < q.part
	if !hasRoom && !(cost.Urgent && q.urgent == 0 && q.hasUrgentRoom()) {
		return false
	}
	if !q.binds(&n.Pace) {
		return true
	}
	if !q.isWithinPace(n, cost.Urgent, 0) {
		return false
	}
	n.credit -= float64(cost.Price)
	return true
}

func (q *Queue[Call]) hasUrgentRoom() bool { return float64(q.urgentWeight) < urgentShare*q.part }

// isWithinPace reports whether a name that is bound to a pace may send, and has more than so much credit.
// Its renewals do not wait for its other calls to be answered, which a backup may be holding up.
// Reading the clock costs more than all else here, so that is put off while the credit lasts.
func (q *Queue[Call]) isWithinPace(n *Name[Call], urgent bool, credit float64) bool {
	if n.credit <= credit {
		q.earn(&n.Pace, q.clock())
	}
	return n.credit > credit && (urgent || float64(n.weight)*n.spread() < q.allowed.inFlight)
}

// helping has a long queue leave in few parts, since a round costs six syncs however little it holds.
func (q *Queue[Call]) helping(n *Name[Call]) float64 {
	return max(min(q.allowed.burst/2/n.spread(), n.queued)-1, 0)
}

// Sheds returns the reply to a call that is not worth keeping, or else nil.
func (q *Queue[Call]) Sheds(n *Name[Call], cost Cost) (reply []byte) {
	if q.now >= n.shedsUntil || cost.Urgent || cost.Continues || n.queued <= n.room() || q.stoodStillAt == q.now {
		return nil
	}
	n.shedsUntil = q.now + calmTicks
	if n.held {
		return overPace
	}
	q.offer(cost, 1).Hurt = true
	return CellFull
}

func (n *Name[Call]) room() float64 {
	return max(n.served*float64(shedTicks)/float64(calmTicks), leastQueue) + n.continuing
}

// Hold keeps a call until its turn.
func (q *Queue[Call]) Hold(n *Name[Call], cost Cost, call Call) {
	class := 2
	switch {
	case cost.Urgent:
		class = 0
		q.urgent++
	case cost.Continues:
		class = 1
		n.continuing += float64(cost.Price)
	}
	// What a user asks for beyond its pace must not put the cell over its rating.
	offered := !cost.Urgent && !n.held
	if offered {
		q.offer(cost, 1)
	}
	n.calls[class].push(waiting[Call]{call, cost, q.now, offered})
	n.queued += float64(cost.Price)
	n.busyAt = q.now
	if !n.backlogged {
		n.backlogged = true
		q.backlogged = append(q.backlogged, n)
	}
	if !n.listed {
		n.listed = true
		q.list(n)
	}
}

func (q *Queue[Call]) list(n *Name[Call]) {
	n.held = n.queued > 0 && q.isOverPace(n, q.helping(n))
	switch {
	case n.queued == 0:
		n.listed = false
	case n.held:
		q.held = append(q.held, n)
	default:
		// It may make up for one costly call that has gone ahead of it, and no more.
		n.place = max(n.place, q.front-float64(meta.HeavyWeight))
		n.due = n.place + float64(n.next().first().Price)
		heap.Push(&q.line, n)
	}
}

// isOverPace is for a name that has a call waiting.
func (q *Queue[Call]) isOverPace(n *Name[Call], credit float64) bool {
	return q.binds(&n.Pace) && !q.isWithinPace(n, n.next().first().Urgent, credit)
}

// offer tells the leader of a call that it has not seen, or with -1 that it is about to see one of those. Only a leader of 0.7.0 goes by that.
func (q *Queue[Call]) offer(cost Cost, calls int64) *wire.Demand {
	demand := q.news()
	demand.Calls += calls
	demand.Weight += calls * int64(cost.Weight)
	return demand
}

func (q *Queue[Call]) news() *wire.Demand {
	if q.demand == nil {
		q.demand = new(wire.Demand)
	}
	return q.demand
}

// Release passes on the calls whose turn has come.
func (q *Queue[Call]) Release() {
	if len(q.backlogged) == 0 {
		return
	}
	q.releaseUrgent()
	held := q.held
	q.held = held[:0]
	for _, n := range held {
		q.list(n)
	}
	for len(q.line) > 0 && float64(q.weight) < q.part {
		n := q.line[0]
		if n.queued == 0 || q.isOverPace(n, 0) {
			heap.Pop(&q.line)
			q.list(n)
			continue
		}
		n.place += q.pass(n, n.next())
		q.front = max(q.front, n.place)
		if n.queued > 0 {
			n.due = n.place + float64(n.next().first().Price)
			heap.Fix(&q.line, 0)
		}
	}
	if len(q.line) > 0 && q.line[0].queued > 0 {
		q.pressed = true
		q.news().Pressed = true
	}
}

// releaseUrgent takes one call of each name at a time. It leaves their
// places in the line alone, so that renewing does not put a name's other calls last.
func (q *Queue[Call]) releaseUrgent() {
	for passedOver := 0; q.urgent > 0 && q.hasUrgentRoom() && passedOver < len(q.backlogged); {
		q.urgentTurn = (q.urgentTurn + 1) % len(q.backlogged)
		n := q.backlogged[q.urgentTurn]
		passedOver++
		if !n.calls[0].empty() && (!q.binds(&n.Pace) || q.isWithinPace(n, true, 0)) {
			q.pass(n, &n.calls[0])
			passedOver = 0
		}
	}
	q.crowded = !q.hasUrgentRoom()
}

// releaseStranded serves a name that has had no turn because the part has shrunk below what others have in flight.
// All such names together get at most half a part more.
func (q *Queue[Call]) releaseStranded(n *Name[Call]) {
	if n.queued == 0 || n.held || q.now-n.next().first().since <= hurtTicks || q.stoodStillAt == q.now || n.next().first().Urgent {
		return
	}
	room := q.part/float64(2*len(q.backlogged)) - float64(n.weight)
	for n.queued > 0 && !q.isOverPace(n, 0) {
		room -= float64(max(n.next().first().Weight, 1))
		if room < 0 {
			return
		}
		n.place += q.pass(n, n.next())
	}
}

// next is for a name that has a call waiting.
func (n *Name[Call]) next() *fifo[waiting[Call]] {
	if n.othersTurn > 0 && n.calls[0].empty() && !n.calls[2].empty() {
		return &n.calls[2]
	}
	return &n.calls[slices.IndexFunc(n.calls[:], func(calls fifo[waiting[Call]]) bool { return !calls.empty() })]
}

func (q *Queue[Call]) pass(n *Name[Call], calls *fifo[waiting[Call]]) (price float64) {
	w := q.take(n, calls)
	price = float64(w.Price)
	if w.offered {
		q.offer(w.Cost, -1)
	}
	if q.binds(&n.Pace) {
		n.credit -= price
	}
	n.served += price
	switch calls {
	case &n.calls[1]:
		n.othersTurn = price
	case &n.calls[2]:
		n.othersTurn = max(n.othersTurn-price, 0)
	}
	if w.Urgent && calls.empty() {
		n.owedUntil = 0
	}
	q.outlet.Pass(w.call)
	return price
}

func (q *Queue[Call]) take(n *Name[Call], calls *fifo[waiting[Call]]) waiting[Call] {
	w := calls.pop()
	n.queued -= float64(w.Price)
	if w.Urgent {
		q.urgent--
	} else if w.Continues {
		n.continuing -= float64(w.Price)
	}
	return w
}

// Tick refuses the calls that have waited too long. It returns what to tell the leader, or nil.
func (q *Queue[Call]) Tick() *wire.Submission {
	q.now++
	q.answered -= q.answered / float64(carriedTicks)
	q.largeBytes -= q.largeBytes / float64(carriedTicks)
	if q.weight == 0 && len(q.line) == 0 {
		q.movedAt = q.now
	}
	if q.now-q.movedAt > standstillTicks {
		q.stoodStillAt = q.now
	}
	q.backlogged = slices.DeleteFunc(q.backlogged, func(n *Name[Call]) bool {
		n.served -= n.served / float64(calmTicks)
		q.followRenewals(n)
		q.releaseStranded(n)
		for class := range n.calls {
			q.expire(n, &n.calls[class])
		}
		if n.queued > 0 || float64(q.weight) > q.part/4 {
			n.busyAt = q.now
		} else if q.now-n.busyAt >= drainedTicks {
			n.shedsUntil = 0
		}
		n.backlogged = n.queued > 0 || n.listed || q.now < max(n.shedsUntil, n.owedUntil)
		return !n.backlogged
	})
	if q.now%tellTicks != 0 {
		return nil
	}
	callers := q.tell(q.now)
	if q.demand == nil && callers == nil {
		return nil
	}
	demand := q.demand
	q.demand = nil
	return &wire.Submission{Demand: demand, Callers: callers}
}

func (q *Queue[Call]) expire(n *Name[Call], calls *fifo[waiting[Call]]) {
	if calls.empty() || q.now-calls.first().since <= hurtTicks {
		return
	}
	reply := overPace
	if !n.held {
		reply = CellFull
		q.news().Hurt = true
	}
	for !calls.empty() && q.now-calls.first().since > patienceTicks {
		w := q.take(n, calls)
		// What has waited for want of a majority must not be called an overload, which clients hardly retry.
		if q.stoodStillAt > w.since {
			q.outlet.Refuse(w.call, noMajority)
			continue
		}
		n.shedsUntil = q.now + calmTicks
		q.outlet.Refuse(w.call, reply)
	}
	for q.now < n.shedsUntil && q.stoodStillAt != q.now && calls == &n.calls[2] && len(*calls) > 1 && n.queued > n.room() {
		q.outlet.Refuse(q.take(n, calls).call, reply)
	}
}

// See takes the budget from a view.
func (q *Queue[Call]) See(view *wire.View, self string) {
	q.see(view, self, q.now)
	switch {
	case view.Budget == nil:
		q.part = math.Inf(1)
	case view.Budget.Window == 0 && q.budget != nil:
		return
	case view.Budget.Window == 0:
		q.part = firstWindow
	default:
		if q.pressed && !view.Budget.Full {
			q.stretch = min(2*q.stretch, mostStretch)
		} else if view.Budget.Full {
			q.stretch = max(q.stretch/2, 1)
		}
		q.part = q.stretch * overbooking * float64(view.Budget.Window) / float64(max(view.Budget.Pressed, 1))
		// The window goes by votes, which do not wait on the links to the gateways (journal/replies-that-fill-the-links.md).
		if q.largeBytes >= wire.LargeReplyBytes && view.Budget.Window != math.MaxUint32 { // which would mean that writes are paused
			span := queueTime + 2*time.Duration(view.Budget.CommitMs)*time.Millisecond
			q.part = min(q.part, max(q.answered*float64(span)/float64(carriedTicks.Duration()), q.answered*queueBytes/q.largeBytes, firstWindow))
		}
	}
	q.budget = view.Budget
	q.pressed = false
}

// line is a heap of names, by when they are due.
type line[Call any] []*Name[Call]

func (l line[Call]) Len() int           { return len(l) }
func (l line[Call]) Less(i, j int) bool { return l[i].due < l[j].due }
func (l line[Call]) Swap(i, j int)      { l[i], l[j] = l[j], l[i] }
func (l *line[Call]) Push(n any)        { *l = append(*l, n.(*Name[Call])) }

func (l *line[Call]) Pop() any {
	last := (*l)[len(*l)-1]
	*l = (*l)[:len(*l)-1]
	return last
}
