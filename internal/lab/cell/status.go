package cell

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/client"
)

const (
	pollEvery = 25 * time.Millisecond
	// glanceEvery is for the labs that judge nothing. A hundred of those, at the other pace, would be most of a cluster's load.
	glanceEvery = 10 * time.Second
)

// Status is a cell as "ledgerline status" shows it.
type Status client.CellStatus

// Node is one process of a cell.
type Node = client.Node

// With returns the nodes that have a role.
func (s Status) With(role string) []Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n Node) bool { return n.Role != role })
}

// Node returns the node with an ID, or the zero Node.
func (s Status) Node(id string) Node {
	if i := slices.IndexFunc(s.Nodes, func(n Node) bool { return n.ID == id }); i >= 0 {
		return s.Nodes[i]
	}
	return Node{}
}

// Variants lists those of the executors, each once.
func (s Status) Variants() (variants []string) {
	for _, n := range s.Nodes {
		if n.Variant != "" && !slices.Contains(variants, n.Variant) {
			variants = append(variants, n.Variant)
		}
	}
	return variants
}

// Whole reports whether three seats vote and every node is up, current and durable.
func (s Status) Whole() bool {
	flushing := slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Flushing })
	return s.Voting == 3 && !flushing && len(s.With("down"))+len(s.With("rebuilding")) == 0
}

func (s Status) String() string {
	text := fmt.Sprintf("round %d, %d voting, alarms %q;", s.Round, s.Voting, s.Alarms)
	for _, n := range s.Nodes {
		text += fmt.Sprintf(" %s=%s", n.ID, n.Role)
	}
	return text
}

// Status returns the latest status that was heard.
func (c *Cell) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status
}

// Await returns the first status from now on that meets a condition.
func (c *Cell) Await(ctx context.Context, condition func(Status) bool) (Status, error) {
	c.awaiting.Add(1)
	defer c.awaiting.Add(-1)
	for began := time.Now(); ; {
		c.mu.Lock()
		status, fresh := c.status, c.heard.After(began)
		c.mu.Unlock()
		if fresh && condition(status) {
			return status, nil
		}
		if !sleep(ctx, pollEvery/2) {
			return status, fmt.Errorf("%w; the last status was: %v", ctx.Err(), status)
		}
	}
}

// watch polls the status until Stop, and returns once it has heard one.
func (c *Cell) watch(ctx context.Context) error {
	config, err := client.LoadConfig(c.config)
	if err != nil {
		return err
	}
	if c.glances {
		config.Cells = config.Cells[:1]
	}
	for i := range config.Cells[0].Gateways {
		watcher, err := client.Dial(ctx, config, client.Options{Gateway: i})
		if err != nil {
			return err
		}
		c.watchers = append(c.watchers, watcher)
	}
	c.asking = make([]atomic.Bool, len(c.watchers))
	c.background.Go(func() {
		for polled := time.Now(); sleep(c.ctx, pollEvery); {
			if !c.glances || c.awaiting.Load() > 0 || time.Since(polled) >= glanceEvery {
				polled = time.Now()
				c.poll()
			} else if c.board != nil {
				c.mu.Lock()
				c.failed = cmp.Or(c.failed, c.followOrders())
				c.mu.Unlock()
			}
		}
	})
	_, err = c.Await(ctx, func(Status) bool { return true })
	return err
}

// watcher returns a client of a gateway that has no fault, if there is one: a
// paused gateway would blur every time in the account.
func (c *Cell) watcher() *client.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	gateways := slices.DeleteFunc(slices.Clone(c.status.Nodes), func(n Node) bool { return n.Kind != "gateway" })
	well := slices.IndexFunc(gateways, func(n Node) bool { return !c.book.afflicted(n) })
	return c.watchers[max(well, 0)%len(c.watchers)]
}

// ask returns the status of every cell, or nil if no gateway of the first answers.
func ask(ctx context.Context, gateway *client.Client) (cells []Status) {
	all, err := gateway.Status(ctx)
	if err != nil || all.Cells[0].Error != "" {
		return nil
	}
	for _, s := range all.Cells {
		cells = append(cells, Status(s))
	}
	return cells
}

// askAll is for a lab that does not know which gateways have faults. It takes the
// first answer that has a leader and is no older than the last.
func (c *Cell) askAll() (cells []Status) {
	answers := make(chan []Status, len(c.watchers))
	for i, watcher := range c.watchers {
		if !c.asking[i].CompareAndSwap(false, true) {
			answers <- nil // it still owes an earlier answer
			continue
		}
		c.background.Go(func() {
			answer := ask(c.ctx, watcher)
			c.asking[i].Store(false)
			answers <- answer
		})
	}
	for range c.watchers {
		answer := <-answers
		if answer == nil {
			continue
		}
		cells = answer
		if !cells[0].Stale && cells[0].Round >= c.Status().Round {
			break
		}
	}
	return cells
}

func (c *Cell) poll() {
	asked := time.Now()
	var cells []Status
	if c.board == nil || c.options.Part != "" {
		cells = c.askAll()
	} else {
		cells = ask(c.ctx, c.watcher())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.board != nil {
		c.failed = cmp.Or(c.failed, c.followOrders())
	}
	if cells == nil && c.ctx.Err() != nil {
		return
	}
	if cells == nil {
		c.recordHealth("no gateway answers")
	} else {
		c.status = cells[0]
		c.heard = asked
		c.recordHealth(c.status.health())
	}
	sighting := Sighting{At: time.Now(), Cells: cells}
	if c.recording != nil {
		c.recording.add(sighting)
	}
	for _, e := range c.book.see(sighting) {
		c.say("%s was ejected as %s: %s", e.Node, e.Reason, e.Detail)
	}
}

// health says who leads and who votes.
func (s Status) health() string {
	if s.Stale {
		return "no gateway hears a leader"
	}
	text := fmt.Sprintf("%s leads, and %d vote of", s.Leader, s.Voting)
	for _, n := range s.With("active") {
		text += " " + n.ID
	}
	return text
}

// recordHealth records each change, so that faults.log explains the times without three votes.
func (c *Cell) recordHealth(health string) {
	if health != c.health {
		c.health = health
		c.record("status: %s", health)
	}
}
