package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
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
	cells := c.cells()
	all := &Status{Cells: make([]CellStatus, len(cells))}
	errs := make([]error, len(cells))
	var asked sync.WaitGroup
	for i, cell := range cells {
		asked.Go(func() {
			var s *api.CellStatus
			if s, _, errs[i] = cell.survey(ctx); errs[i] == nil {
				all.Cells[i] = cellStatusOf(cell.gateways.cell, s)
				return
			}
			all.Cells[i] = cellStatusOf(cell.gateways.cell, new(api.CellStatus))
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
// It returns the newest status, and the gateway that gave it. If none hears a leader,
// each may hear other monitors, so the status has the alarms of all.
func (c *cell) survey(ctx context.Context) (best *api.CellStatus, gateway int, err error) {
	g, first := c.gateways, 0
	if l := c.presentLink(); l != nil {
		first = l.gateway
	}
	var alarms []string
	for i := range g.all() {
		index := (first + i) % len(g.all())
		var s *api.CellStatus
		err = c.ask(index, func(to api.CellClient) (err error) {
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
		for _, alarm := range s.GetAlarms() {
			if !slices.Contains(alarms, alarm) {
				alarms = append(alarms, alarm)
			}
		}
	}
	if best == nil {
		return nil, 0, fmt.Errorf("%w in %s (%s)", ErrUnreachable, g.cell, status.Convert(err).Message())
	}
	best.Alarms = alarms
	return best, gateway, nil
}

func (c *cell) presentLink() *link {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.link
}

// adminConn returns a gRPC connection that lasts as long as the present link, or nil
// if that is not to the given gateway.
func (c *cell) adminConn(gateway int) *grpc.ClientConn {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.link
	if l == nil || l.gateway != gateway {
		return nil
	}
	if l.admin == nil {
		if conn, err := c.gateways.open(gateway); err == nil {
			l.admin = conn
			context.AfterFunc(l.ctx, func() { _ = conn.Close() })
		}
	}
	return l.admin
}

// ask calls one gateway, on a connection of its own unless the client keeps one.
func (c *cell) ask(gateway int, call func(api.CellClient) error) error {
	defer c.hold()()
	if conn := c.adminConn(gateway); conn != nil {
		return call(api.NewCellClient(conn))
	}
	conn, err := c.gateways.open(gateway)
	if err != nil {
		return err
	}
	defer conn.Close()
	return call(api.NewCellClient(conn))
}

// Admin gives an administrator's orders to one cell. Each but Admit is sent once, and
// succeeds when the monitor has accepted it.
type Admin struct {
	cell *cell
}

// Admin returns the way to steer the named cell. The name may be empty if there is only one.
func (c *Client) Admin(cell string) (Admin, error) {
	switch cells := c.cells(); {
	case cell != "":
		named, err := c.cellNamed(cell)
		return Admin{named}, err
	case len(cells) > 1:
		return Admin{}, fmt.Errorf("%w: there are %d cells, so one must be named", meta.Invalid, len(cells))
	default:
		return Admin{cells[0]}, nil
	}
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

// RebuildDistrusted is Rebuild for an executor whose variant the caller takes for the
// one that lies. The cell then gives up even that variant's last copy.
func (a Admin) RebuildDistrusted(ctx context.Context, executor string) error {
	return a.order(ctx, func(ctx context.Context, to api.CellClient) (any, error) {
		return to.Rebuild(ctx, &api.ExecutorRequest{Executor: executor, Distrust: true})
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

// SwitchRules has the cell follow newer rules, which every node's program must have.
// It cannot be undone, and is safe to repeat after an error.
func (a Admin) SwitchRules(ctx context.Context, rules meta.Rules) error {
	return a.order(ctx, func(ctx context.Context, to api.CellClient) (any, error) {
		return to.SwitchRules(ctx, &api.SwitchRulesRequest{Rules: uint32(rules)})
	})
}

// Do sends this very cell a request that has no session. Its numbers may be the cell's own, and the root is the cell's.
func (a Admin) Do(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	return a.cell.do(ctx, nil, request)
}

// AcceptClocks lets the cell's time of day follow the monitors' clocks through a step of more than a day.
func (a Admin) AcceptClocks(ctx context.Context) error {
	return a.order(ctx, func(ctx context.Context, to api.CellClient) (any, error) {
		return to.AcceptClocks(ctx, new(emptypb.Empty))
	})
}

// FollowClock names the monitor whose clock is right, while the cell refuses
// writes because its time is in doubt. A step forward cannot be taken back.
func (a Admin) FollowClock(ctx context.Context, monitor string) error {
	return a.order(ctx, func(ctx context.Context, to api.CellClient) (any, error) {
		return to.FollowClock(ctx, &api.FollowClockRequest{Monitor: monitor})
	})
}

// Revoke bars the certificate with a serial number from every cell, and closes
// its connections. It needs an administrator, and is safe to repeat after an error.
func (c *Client) Revoke(ctx context.Context, serial string) error {
	return c.RevokeAll(ctx, &api.RevokeRequest{Serial: serial})
}

// RevokeAll is Revoke for any names and certificates. A cell that fails stops no other.
// Once any cell may have taken one, an error is meta.OutcomeUnknown.
func (c *Client) RevokeAll(ctx context.Context, requests ...*api.RevokeRequest) error {
	var steps progress
	for cell := range c.everyCell {
		for _, request := range requests {
			err := Admin{cell}.Revoke(ctx, request)
			steps.note(cell, err)
			if err != nil {
				break
			}
		}
	}
	return steps.err()
}

// Revoke is Client.RevokeAll for one request, in this cell alone. It is safe to repeat.
func (a Admin) Revoke(ctx context.Context, request *api.RevokeRequest) error {
	return a.order(ctx, func(ctx context.Context, to api.CellClient) (any, error) { return to.Revoke(ctx, request) })
}

func (a Admin) order(ctx context.Context, call func(context.Context, api.CellClient) (any, error)) error {
	_, gateway, err := a.cell.survey(ctx)
	if err != nil {
		return err
	}
	return a.orderAt(ctx, gateway, call)
}

func (a Admin) orderAt(ctx context.Context, gateway int, call func(context.Context, api.CellClient) (any, error)) error {
	ctx, cancel := context.WithTimeout(ctx, a.cell.patience)
	defer cancel()
	err := a.cell.ask(gateway, func(to api.CellClient) error {
		_, err := call(ctx, to)
		return err
	})
	if coded := api.CodeError(err); err == nil || coded != nil {
		return coded
	}
	return fmt.Errorf("%w: %s", meta.OutcomeUnknown, status.Convert(err).Message())
}
