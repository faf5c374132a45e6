package monitor_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

const ratedLoad = 10_000

var (
	gateway = nodetest.Peer("g1", node.Gateway)
	warden  = nodetest.Peer("w1", node.Warden)
	spare   = nodetest.Peer("w2", node.Warden)
)

// cell is three real monitors, among a gateway, a warden and six executors that
// the test plays. Messages and disks take no time, unless the test stops them.
type cell struct {
	t         *testing.T
	layout    *node.Cell
	monitors  []*monitorNode
	executors []*executor

	// disksStalled holds every monitor's writes, and the monitor that is cutOff hears no other.
	disksStalled bool
	cutOff       string
	// booting lets the monitor that is cutOff answer the inquiries that admit the others, and nothing else.
	booting bool
	// gatewayUnheard loses the gateway's echoes, though its links stay up.
	gatewayUnheard bool
	gatewayClosed  bool
	gatewayQueues  bool
	// gatewayRules, unless 0, are the last that the sender of those echoes has.
	gatewayRules meta.Rules

	// These are what the gateway has been told.
	view     *wire.View
	history  *wire.History
	refusals []*wire.Refusal
	alarms   []string
	outcomes []*wire.Outcome
	// toSpare is all that a second warden has been sent.
	toSpare []*wire.Message
}

type monitorNode struct {
	node.Actor
	env *nodetest.Env
}

// executor votes on every round as its peers do, and its store is always current.
type executor struct {
	env *nodetest.Env
	// epoch is that of its tenure, and 0 while it has no seat.
	epoch, subscription, wanted uint64
	// received are the rounds that it was sent, of which it has yet to vote on the last unvoted.
	received []*wire.Delivery
	unvoted  int
	// dawdles withholds its votes and digests, though it still sends its status.
	dawdles bool
	reports *wire.Reports
	// head is its answer to a leader that checks its log. While it is nil, it gives none.
	head *wire.Head
	// kept is the last copy of the monitors' state that it was sent.
	kept *wire.StateCopy
}

// newCell returns a cell in which three seats are voting.
func newCell(t *testing.T) *cell {
	c := &cell{t: t, layout: &node.Cell{Monitors: []string{"m1", "m2", "m3"}, Gateways: []string{gateway.ID}, RatedLoad: ratedLoad}}
	for _, id := range []string{"a1", "b1", "c1", "a2", "b2", "c2"} {
		peer := nodetest.Peer(id, node.Executor)
		c.layout.Executors = append(c.layout.Executors, node.Member{ID: id, Variant: peer.Variant})
		c.executors = append(c.executors, &executor{env: nodetest.New(t, peer), reports: new(wire.Reports), head: new(wire.Head)})
	}
	for _, id := range c.layout.Monitors {
		c.monitors = append(c.monitors, &monitorNode{env: nodetest.New(t, nodetest.Peer(id, node.Monitor))})
	}
	c.startMonitors()
	return c
}

func (c *cell) startMonitors() {
	c.openMonitors()
	c.run(3 * node.Second)
	if c.view.GetVoting() != wire.SeatCount {
		c.t.Fatalf("the cell did not start: %v", c.view)
	}
}

func (c *cell) openMonitors() {
	for _, m := range c.monitors {
		var err error
		m.Actor, err = monitor.New(m.env, c.layout, nil)
		if err != nil {
			c.t.Fatal(err)
		}
		m.Link(gateway, true)
		for _, e := range c.executors {
			m.Link(e.env.Self(), true)
		}
		for _, other := range c.monitors {
			if other != m {
				m.Link(other.env.Self(), true)
			}
		}
	}
	c.view = nil
	c.history = nil
}

// cutPower restarts all the monitors on what they had synced. One that is cut off goes away just after it has admitted the others.
func (c *cell) cutPower() {
	c.booting = true
	defer func() { c.booting = false }()
	for _, m := range c.monitors {
		m.env = m.env.AfterPowerCut()
	}
	c.startMonitors()
}

func (c *cell) run(ticks node.Ticks) {
	for range ticks {
		for _, m := range c.monitors {
			m.env.Clock += node.Tick
			m.Tick()
		}
		for _, e := range c.executors {
			c.play(e)
		}
		for busy := true; busy; {
			busy = c.step()
		}
	}
}

// step gives each monitor one turn, and reports whether any did something.
func (c *cell) step() (busy bool) {
	for _, m := range c.monitors {
		m.Flush()
		if !c.disksStalled {
			busy = m.env.RunJob() || busy
		}
		for _, letter := range m.env.TakeSent() {
			c.deliver(m.env.Self(), letter)
			busy = true
		}
	}
	return busy
}

func (c *cell) deliver(from *node.Peer, letter nodetest.Letter) {
	switch {
	case letter.To == warden.ID:
	case letter.To == spare.ID:
		c.toSpare = append(c.toSpare, letter.Message)
	case letter.To == gateway.ID && letter.GetPing() != nil:
		if !c.gatewayUnheard {
			echo := letter.GetPing().Echo()
			echo.GetEcho().Closed, echo.GetEcho().Queueing = c.gatewayClosed, c.gatewayQueues
			sender := *gateway
			sender.LastRules = c.gatewayRules
			c.monitor(from.ID).Receive(&sender, echo)
		}
	case letter.To == gateway.ID:
		c.tellGateway(letter.Message)
	case !slices.Contains(c.layout.Monitors, letter.To):
		c.tellExecutor(c.executor(letter.To), from, letter.Message)
	case from.ID != c.cutOff && letter.To != c.cutOff, c.booting && (letter.GetInquiry() != nil || letter.GetStanding() != nil):
		c.monitor(letter.To).Receive(from, letter.Message)
	}
}

func (c *cell) tellGateway(m *wire.Message) {
	switch body := m.Body.(type) {
	case *wire.Message_View:
		c.view = body.View
	case *wire.Message_History:
		known := c.history.GetRevoked()
		c.history = proto.CloneOf(body.History)
		if c.history.AddedTo != 0 {
			c.history.Revoked = append(known, c.history.Revoked...)
		}
	case *wire.Message_Refusal:
		c.refusals = append(c.refusals, body.Refusal)
	case *wire.Message_Outcome:
		c.outcomes = append(c.outcomes, body.Outcome)
	case *wire.Message_Alarm:
		c.alarms = append(c.alarms, body.Alarm)
	}
}

func (c *cell) tellExecutor(e *executor, from *node.Peer, m *wire.Message) {
	switch body := m.Body.(type) {
	case *wire.Message_HeadRequest:
		if e.head == nil {
			return
		}
		head := proto.CloneOf(e.head)
		head.Nonce = body.HeadRequest.Nonce
		c.monitor(from.ID).Receive(e.env.Self(), &wire.Message{Body: &wire.Message_Head{Head: head}})
	case *wire.Message_View:
		for _, seat := range body.View.Seats {
			if seat.Executor == e.env.Self().ID && seat.Epoch != e.epoch {
				e.epoch = seat.Epoch
				e.subscribe(seat.AfterRound + 1)
			}
		}
	case *wire.Message_StateCopy:
		e.kept = body.StateCopy
	case *wire.Message_Deliveries:
		e.receive(body.Deliveries)
	}
}

// subscribe asks for the rounds from one on, and forgets those that it has.
func (e *executor) subscribe(round uint64) {
	e.subscription++
	e.wanted = round
	e.received = nil
	e.unvoted = 0
}

func (e *executor) receive(d *wire.Deliveries) {
	for _, delivery := range d.Deliveries {
		if d.Subscription == e.subscription && delivery.Number == e.wanted {
			e.received = append(e.received, delivery)
			e.unvoted++
			e.wanted++
		}
	}
}

// play sends what an executor and its warden send in one tick.
func (c *cell) play(e *executor) {
	self := e.env.Self()
	status := &wire.Status{
		Phase: wire.Status_WHOLE, Instance: 1, Applied: c.view.GetCertified(), WantedCertificate: c.view.GetCertified() + 1,
		Subscription: e.subscription, WantedRound: e.wanted,
	}
	processes := &wire.Processes{Processes: []*wire.Process{{Id: self.ID, Pid: 1, Instance: 1, Incarnation: self.Incarnation}}}
	c.broadcast(warden, &wire.Message{Body: &wire.Message_Processes{Processes: processes}})
	c.broadcast(self, &wire.Message{Body: &wire.Message_Status{Status: status}})
	c.broadcast(self, &wire.Message{Body: &wire.Message_Reports{Reports: e.reports}})
	for ; e.unvoted > 0 && !e.dawdles; e.unvoted-- {
		d := e.received[len(e.received)-e.unvoted]
		vote := &wire.Vote{Statement: node.State(e.env, wire.Statement_VOTE, d.Number, nil, d.Hash)}
		c.broadcast(self, &wire.Message{Body: &wire.Message_Vote{Vote: vote}})
		if d.Cuts != 0 {
			digest := node.State(e.env, wire.Statement_CHECKPOINT, d.Cuts, wire.Number(0), slices.Concat(d.Hash, d.Hash))
			c.broadcast(self, &wire.Message{Body: &wire.Message_Statement{Statement: digest}})
		}
	}
}

func (c *cell) broadcast(from *node.Peer, m *wire.Message) {
	for _, to := range c.monitors {
		to.Receive(from, m)
	}
}

// tellLeader sends a message from the gateway.
func (c *cell) tellLeader(m *wire.Message) { c.monitor(c.view.Leader).Receive(gateway, m) }

func (c *cell) monitor(id string) *monitorNode {
	return c.monitors[slices.Index(c.layout.Monitors, id)]
}

func (c *cell) executor(id string) *executor {
	return c.executors[slices.IndexFunc(c.executors, func(e *executor) bool { return e.env.Self().ID == id })]
}

func (c *cell) seat(i int) *executor { return c.executor(c.view.Seats[i].Executor) }

// roundsOf runs the cell for a time, and returns the rounds that it proposed.
func (c *cell) roundsOf(ticks node.Ticks) (rounds []*wire.Round) {
	stop := c.onRound(func(round *wire.Round) { rounds = append(rounds, round) })
	c.run(ticks)
	stop()
	if len(rounds) == 0 {
		c.t.Fatal("no round was proposed")
	}
	return rounds
}

// onRound has each round visited as the leader shows it to a seat.
func (c *cell) onRound(visit func(*wire.Round)) (stop func()) {
	reader := c.seat(0).env.Self().ID
	leader := c.monitor(c.view.Leader).env
	leader.OnSend = func(letter nodetest.Letter) {
		preview := letter.GetDeliveries().GetPreview()
		if preview == nil || letter.To != reader {
			return
		}
		round := new(wire.Round)
		err := proto.Unmarshal(preview.Round, round)
		if err != nil {
			c.t.Fatal(err)
		}
		visit(round)
	}
	return func() { leader.OnSend = nil }
}
