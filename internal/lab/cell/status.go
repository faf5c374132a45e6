package cell

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

const (
	pollEvery   = 25 * time.Millisecond
	statusLimit = time.Second
)

// Status is a cell as "ledgerline status --json" shows it.
type Status struct {
	Epoch     uint64     `json:"epoch"`
	Voting    int        `json:"voting"`
	Nodes     []Node     `json:"nodes"`
	Ejections []Ejection `json:"ejections"`
}

// Node is one process of a cell.
type Node struct {
	ID      string `json:"id"`
	Kind    string `json:"kind"`
	Role    string `json:"role"`
	Variant string `json:"variant"`
	PID     int    `json:"pid"`
	Dir     string `json:"dir"`
}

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

// Whole reports whether three seats vote and every node is up and current.
func (s Status) Whole() bool {
	return s.Voting == 3 && len(s.With("down"))+len(s.With("rebuilding")) == 0
}

// Status returns the latest status that was heard.
func (c *Cell) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status
}

// Await returns the first status from now on that meets a condition.
func (c *Cell) Await(ctx context.Context, condition func(Status) bool) (Status, error) {
	for began := time.Now(); ; {
		c.mu.Lock()
		status, fresh := c.status, c.heard.After(began)
		c.mu.Unlock()
		if fresh && condition(status) {
			return status, nil
		}
		if !sleep(ctx, pollEvery/2) {
			return status, fmt.Errorf("%w; the last status was %+v", ctx.Err(), status)
		}
	}
}

// watch polls the status until Stop, and returns once it has heard one.
func (c *Cell) watch(ctx context.Context) error {
	c.background.Go(func() {
		for sleep(c.ctx, pollEvery) {
			asked := time.Now()
			status, err := c.fetch()
			c.note(asked, status, err == nil)
		}
	})
	_, err := c.Await(ctx, func(Status) bool { return true })
	return err
}

func (c *Cell) fetch() (Status, error) {
	ctx, cancel := context.WithTimeout(c.ctx, statusLimit)
	defer cancel()
	printed, err := exec.CommandContext(ctx, filepath.Join(c.options.Programs, "ledgerline"), "status", "--json", "--config", c.config).Output()
	var all struct{ Cells []Status }
	if err := errors.Join(err, json.Unmarshal(printed, &all)); err != nil || len(all.Cells) == 0 {
		return Status{}, errors.Join(err, errors.New("no status"))
	}
	return all.Cells[0], nil
}

func (c *Cell) note(asked time.Time, status Status, heard bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.board != nil {
		c.failed = errors.Join(c.failed, c.followOrders())
	}
	if !heard {
		return
	}
	c.status, c.heard = status, asked
	for _, e := range c.book.observe(time.Now(), status) {
		c.say("%s was ejected as %s: %s", e.Node, e.Reason, e.Detail)
	}
}
