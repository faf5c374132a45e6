package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/meta"
)

// statusTime is how long one gateway has to give its status.
const statusTime = time.Second

// Status asks every cell how it is. It fails only if none can be reached; a cell
// that cannot has its Error set.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	all := &Status{Cells: make([]CellStatus, len(c.cells))}
	errs := make([]error, len(c.cells))
	var asked sync.WaitGroup
	for i, g := range c.cells {
		asked.Go(func() {
			var s *api.CellStatus
			if s, _, errs[i] = c.survey(ctx, i); errs[i] == nil {
				all.Cells[i] = cellStatusOf(g.cell, s)
				return
			}
			all.Cells[i] = cellStatusOf(g.cell, new(api.CellStatus))
			all.Cells[i].Error = errs[i].Error()
		})
	}
	asked.Wait()
	if !slices.Contains(errs, nil) {
		return nil, errs[0]
	}
	return all, nil
}

// survey asks a cell's gateways in turn until one hears the monitor's leader.
// It returns the newest status, and the gateway that gave it.
func (c *Client) survey(ctx context.Context, cell int) (best *api.CellStatus, gateway int, err error) {
	g, first := c.cells[cell], 0
	if l := c.linkTo(cell); l != nil {
		first = l.gateway
	}
	for i := range g.addresses {
		index := (first + i) % len(g.addresses)
		var s *api.CellStatus
		err = c.ask(cell, index, func(to api.CellClient) (err error) {
			ctx, cancel := context.WithTimeout(ctx, statusTime)
			defer cancel()
			s, err = to.Status(ctx, new(emptypb.Empty))
			return err
		})
		if err == nil && !s.Stale {
			return s, index, nil
		}
		if err == nil && (best == nil || s.Round > best.Round) {
			best, gateway = s, index
		}
	}
	if best == nil {
		return nil, 0, fmt.Errorf("%w in %s (%s)", ErrUnreachable, g.cell, status.Convert(err).Message())
	}
	return best, gateway, nil
}

// linkTo returns the client's link to a cell, if it has one.
func (c *Client) linkTo(cell int) *link {
	if cell != 0 {
		return nil
	}
	c.home.mu.Lock()
	defer c.home.mu.Unlock()
	return c.home.link
}

// ask calls one gateway, on a connection of its own unless the client has one.
func (c *Client) ask(cell, gateway int, call func(api.CellClient) error) error {
	if l := c.linkTo(cell); l != nil && l.gateway == gateway {
		return call(api.NewCellClient(l.conn))
	}
	conn, err := c.cells[cell].open(gateway)
	if err != nil {
		return err
	}
	defer conn.Close()
	return call(api.NewCellClient(conn))
}

// Admin gives an administrator's orders to one cell. Each is sent once, and
// succeeds when the monitor has accepted it.
type Admin struct {
	client *Client
	cell   int
}

// Admin returns the way to steer the named cell. The name may be empty if there is only one.
func (c *Client) Admin(cell string) (Admin, error) {
	if cell == "" && len(c.cells) > 1 {
		return Admin{}, fmt.Errorf("%w: there are %d cells, so one must be named", meta.Invalid, len(c.cells))
	}
	index := slices.IndexFunc(c.cells, func(g gateways) bool { return cell == "" || g.cell == cell })
	if index < 0 {
		return Admin{}, fmt.Errorf("%w: there is no cell %q", meta.Invalid, cell)
	}
	return Admin{c, index}, nil
}

// Eject restarts an executor, which rejoins the pool with its data.
func (a Admin) Eject(ctx context.Context, executor string) error {
	return a.order(ctx, func(ctx context.Context, to api.CellClient) (any, error) {
		return to.Eject(ctx, &api.ExecutorRequest{Executor: executor})
	})
}

// Rebuild destroys an executor's key and data. It then resyncs.
func (a Admin) Rebuild(ctx context.Context, executor string) error {
	return a.order(ctx, func(ctx context.Context, to api.CellClient) (any, error) {
		return to.Rebuild(ctx, &api.ExecutorRequest{Executor: executor})
	})
}

// Trust names the copy to believe when only one variant can attest the state.
func (a Admin) Trust(ctx context.Context, executor string) error {
	return a.order(ctx, func(ctx context.Context, to api.CellClient) (any, error) {
		return to.Trust(ctx, &api.ExecutorRequest{Executor: executor})
	})
}

// Rotate hands a healthy executor's seat to a standby.
func (a Admin) Rotate(ctx context.Context, executor string) error {
	return a.order(ctx, func(ctx context.Context, to api.CellClient) (any, error) {
		return to.Rotate(ctx, &api.ExecutorRequest{Executor: executor})
	})
}

// ClearQuarantine lets the quarantined variant be seated again.
func (a Admin) ClearQuarantine(ctx context.Context) error {
	return a.order(ctx, func(ctx context.Context, to api.CellClient) (any, error) {
		return to.ClearQuarantine(ctx, new(emptypb.Empty))
	})
}

func (a Admin) order(ctx context.Context, call func(context.Context, api.CellClient) (any, error)) error {
	_, gateway, err := a.client.survey(ctx, a.cell)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, a.client.home.patience)
	defer cancel()
	err = a.client.ask(a.cell, gateway, func(to api.CellClient) error {
		_, err := call(ctx, to)
		return err
	})
	if coded := api.CodeError(err); err == nil || coded != nil {
		return coded
	}
	return fmt.Errorf("%w: %s", meta.OutcomeUnknown, status.Convert(err).Message())
}
