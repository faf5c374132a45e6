package cell

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/fault/control"
	"ledgerline/internal/lab/workload"
)

// targetLimit is how long a fault waits for a victim, as during an election.
const targetLimit = 5 * time.Second

// orderLead is ample time for every process to read an order.
const orderLead = 500 * time.Millisecond

// ErrNoTarget says that no running node fitted a fault's target.
var ErrNoTarget = errors.New("no node fits the target")

var roles = map[workload.Target]string{
	workload.Active: "active", workload.Standby: "standby", workload.Gateway: "serving",
	workload.MonitorLeader: "leader", workload.MonitorFollower: "follower",
}

// Play does each fault at its time after start, and returns when the last has
// begun or ctx ends. One that finds no victim is left out, and listed in the account.
func (c *Cell) Play(ctx context.Context, start time.Time, schedule []Fault) error {
	c.announce(start, schedule)
	var drawn Node
	for _, f := range schedule {
		if !sleep(ctx, time.Until(start.Add(f.At))) {
			return nil
		}
		victim := drawn
		if f.Scope != "" && f.Target != workload.Same {
			victim, _ = c.choose(ctx, f) // it fails only by finding none
			drawn = victim
		}
		if f.Scope != "" || f.Target == workload.Same {
			if victim.ID == "" {
				c.leaveOut(f)
				continue
			}
			f = f.aimedAt(victim)
		}
		victim, err := c.playOne(ctx, f)
		if err != nil {
			return err
		}
		if f.draws() {
			drawn = victim
		}
	}
	return nil
}

func (c *Cell) announce(start time.Time, schedule []Fault) {
	for _, f := range schedule {
		c.record("planned for %s: %v", start.Add(f.At).Format("15:04:05.000"), f)
	}
}

// playOne returns the fault's victim, if it had one.
func (c *Cell) playOne(ctx context.Context, f Fault) (Node, error) {
	incident, err := c.Inject(ctx, f)
	switch {
	case err == nil:
		return c.Account().Incidents[incident].Victim, nil
	case errors.Is(err, ErrNoTarget):
		c.leaveOut(f)
	case ctx.Err() == nil:
		return Node{}, err
	}
	return Node{}, nil
}

func (c *Cell) leaveOut(f Fault) {
	c.say("left out, for lack of a victim: %v", f)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.book.skipped = append(c.book.skipped, f)
}

// Inject begins a fault, and returns its number in Account.Incidents. One that
// stops every machine is over, and the cell ready again, when it returns.
func (c *Cell) Inject(ctx context.Context, f Fault) (int, error) {
	if c.board == nil {
		return 0, errors.New("the faults of a cell that somebody else runs must come from outside")
	}
	if f.Kind == PowerLoss && len(c.volumes) == 0 {
		return 0, ErrNoVolumes
	}
	incident, err := c.begin(ctx, f)
	if err != nil {
		return 0, err
	}
	if f.wholeMachine() {
		err = c.strikeMachines(incident)
	} else {
		err = c.strike(incident)
	}
	switch {
	case err != nil:
	case f.interrupts():
		err = c.interrupt(ctx, incident)
	case f.For > 0:
		c.background.Go(func() {
			if sleep(c.ctx, f.For) {
				c.fail(c.Heal(incident.ID))
			}
		})
	case f.switchesOff() || f.Kind == KillNodes:
		err = c.Heal(incident.ID)
	}
	if err != nil {
		return 0, fmt.Errorf("%v: %w", incident.Fault, err)
	}
	return incident.ID, nil
}

// begin finds a fault's victims, and enters it in the book.
func (c *Cell) begin(ctx context.Context, f Fault) (*Incident, error) {
	victim, err := c.choose(ctx, f)
	var residents []Node
	if f.wholeMachine() {
		residents, err = c.residents(f)
	}
	if err != nil {
		return nil, err
	}
	f.Node = victim.ID
	for _, n := range c.Status().Nodes {
		if n.Kind == string(f.Toward) {
			f.Peers = append(f.Peers, n.ID)
		}
	}
	if f.Kind == fault.SlowRound && f.From.IsZero() {
		f.From = time.Now().Add(orderLead)
	}
	c.say("%v", f)
	c.mu.Lock()
	defer c.mu.Unlock()
	f.Seed = c.random.Uint64()
	incident := c.book.begin(time.Now(), f, victim)
	incident.Residents = residents
	return incident, nil
}

// choose returns a fault's victim, or the zero Node if it has many.
func (c *Cell) choose(ctx context.Context, f Fault) (victim Node, err error) {
	if !f.draws() {
		return victim, nil
	}
	draw := func(s Status) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		fit := slices.DeleteFunc(f.candidates(s), func(n Node) bool {
			return !c.elsewhere(n.Machine) && !c.owns(n.PID) || f.Kind == PowerLoss && c.volumeOf(n) == nil
		})
		if well := slices.DeleteFunc(slices.Clone(fit), c.book.afflicted); len(well) > 0 {
			fit = well
		}
		if len(fit) > 0 {
			victim = fit[c.random.IntN(len(fit))]
		}
		return len(fit) > 0
	}
	if draw(c.Status()) {
		return victim, nil
	}
	ctx, cancel := context.WithTimeout(ctx, targetLimit)
	defer cancel()
	if _, err := c.Await(ctx, draw); err != nil {
		return victim, fmt.Errorf("%v: %w", f, ErrNoTarget)
	}
	return victim, nil
}

// candidates returns the nodes that fit f. A variant in reserve or in quarantine
// has no active to wait for, so a fault that is meant for one befalls a standby.
func (f Fault) candidates(s Status) []Node {
	role, actives := roles[f.Target], s.With("active")
	seated := slices.ContainsFunc(actives, func(n Node) bool { return n.Variant == f.Variant })
	if f.Target == workload.Active && f.Variant != "" && !seated && len(actives) == 3 {
		role = "standby"
	}
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool {
		if f.Node != "" {
			return n.ID != f.Node
		}
		return n.Role != role || f.Variant != "" && n.Variant != f.Variant || f.Machine != "" && n.Machine != f.Machine
	})
}

func (c *Cell) strike(in *Incident) error {
	switch in.Kind {
	case Kill:
		if in.For > 0 {
			if err := c.order(in, control.StayDown); err != nil {
				return err
			}
		}
		c.tookEffect(in)
		signal(syscall.SIGKILL, in.Victim.PID)
		return nil
	case Pause:
		c.tookEffect(in)
		halt(in.Victim.PID, false)
		return nil
	case Slow:
		c.slowDown(in)
		return nil
	case WipeDisk:
		return c.restartAfter(in, in.Victim.PID, func() error { return c.wipe(in.Victim.Dir) })
	case Scribble:
		return c.restartAfter(in, in.Victim.PID, func() error { return scribble(in.Victim.Dir, in.Seed) })
	case PowerLoss:
		return c.restartAfter(in, in.Victim.PID, func() error { return cutPower(c.volumeOf(in.Victim)) })
	case RollBack:
		return c.snapshot(in)
	case Partition:
		return c.order(in, fault.Mute, fault.Deaf)
	case Lie:
		return c.order(in, fault.LieWrites, fault.LieReads, fault.LieChanges)
	}
	return c.order(in, in.Kind)
}

// restartAfter changes a node's disk while its process is frozen, and then
// kills it. The other way round would race the warden's restart.
func (c *Cell) restartAfter(in *Incident, pid int, change func() error) error {
	c.hardware.Lock()
	defer c.hardware.Unlock()
	c.tookEffect(in)
	halt(pid, in.Kind != PowerLoss) // a cut of power waits for no sync
	defer signal(syscall.SIGKILL, pid)
	return change()
}

func (c *Cell) tookEffect(in *Incident) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.book.tookEffect(in.ID, in.Node, time.Now())
}

// order tells the victims' processes to misbehave.
func (c *Cell) order(in *Incident, kinds ...fault.Kind) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, kind := range kinds {
		o := control.Order{Setting: in.Setting, Node: in.Node, Variant: in.Variant}
		if o.Kind = kind; !in.outlivesProcess() {
			o.PID = in.Victim.PID
		}
		if !in.wholeMachine() {
			c.orders = append(c.orders, o)
		}
		for _, n := range in.Residents {
			o.Node = n.ID
			c.orders = append(c.orders, o)
		}
		if in.Kind == Partition {
			// The peers are told too, so that their ends of the links time out.
			c.orders = append(c.orders, control.Order{Setting: fault.Setting{ID: in.ID, Kind: kind, Peers: []string{in.Node}}})
		}
	}
	return c.board.Post(c.orders)
}

// Heal ends a fault, if it has not ended.
func (c *Cell) Heal(incident int) error {
	c.mu.Lock()
	in := c.book.incidents[incident]
	if !in.Ended.IsZero() {
		c.mu.Unlock()
		return nil
	}
	if in.Kind == Pause && c.owns(in.Victim.PID) {
		signal(syscall.SIGCONT, in.Victim.PID)
	}
	err := c.end(in)
	c.mu.Unlock()
	c.record("ends: %v", in.Fault)
	switch {
	case err != nil:
	case in.wholeMachine():
		err = c.healMachines(in)
	case in.Kind == RollBack:
		err = c.rollBack(in)
	}
	return err
}

func (c *Cell) end(in *Incident) error {
	in.Ended = time.Now()
	before := len(c.orders)
	c.orders = slices.DeleteFunc(c.orders, func(o control.Order) bool { return o.ID == in.ID })
	if len(c.orders) == before {
		return nil
	}
	return c.board.Post(c.orders)
}

// followOrders learns which orders have had effect, and ends the faults that
// died with their process.
func (c *Cell) followOrders() error {
	effects, err := c.board.Effects()
	for _, e := range effects {
		c.book.tookEffect(e.Order, e.Node, e.At)
	}
	for _, in := range c.book.incidents {
		if in.Ended.IsZero() && !in.outlivesProcess() && !alive(in.Victim.PID) {
			err = errors.Join(err, c.end(in))
		}
	}
	return err
}
