package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"ledgerline/api"
	"ledgerline/meta"
)

// sourceTime is a little more than a gateway allows itself for one piece.
const sourceTime = 4 * time.Second

// Source gives an administrator one cell's raw records, from which a backup is
// made (docs/developing/BACKUPS.md). Each call is one attempt at one gateway, and after a
// failure the next goes to another. Calls may be made at the same time.
type Source struct {
	cell *cell
	// gateways are connections of its own, so that no request queues behind a range.
	gateways []*grpc.ClientConn
	turn     atomic.Uint64

	provenance provenance
}

// Cells returns the names of the cluster's cells, in order.
func (c *Client) Cells() (names []string) {
	for _, cell := range c.cells() {
		names = append(names, cell.gateways.cell)
	}
	return names
}

// Source returns the way to copy the cell. It must be closed.
func (a Admin) Source() (*Source, error) {
	s := &Source{cell: a.cell}
	for i := range a.cell.gateways.all() {
		conn, err := a.cell.gateways.open(i)
		if err != nil {
			s.Close()
			return nil, err
		}
		s.gateways = append(s.gateways, conn)
	}
	return s, nil
}

// Close ends the source's connections.
func (s *Source) Close() {
	for _, conn := range s.gateways {
		conn.Close()
	}
}

// Draw makes the cell draw a number. A state whose base has passed it holds
// every write that was acknowledged before the call.
func (s *Source) Draw(ctx context.Context) (uint64, error) { return s.cell.draw(ctx) }

// Draw makes a cell draw a number, which is a write. Each of its inodes with a higher one was made after the call began.
func (c *Client) Draw(ctx context.Context, cell int) (uint64, error) {
	k, err := c.cell(cell)
	if err != nil {
		return 0, err
	}
	return k.draw(ctx)
}

func (c *cell) draw(ctx context.Context) (uint64, error) {
	reply, err := c.do(ctx, nil, &meta.Request{Op: meta.OpOpenSession, TTL: meta.MinTTLMillis})
	if err != nil {
		return 0, err
	}
	opened := meta.Request{Session: reply.Session}
	opened.Localize()
	return opened.Session, nil
}

// Standing returns the rules and the lease time that the cell had at a certified checkpoint, or later ones.
func (s *Source) Standing(ctx context.Context, checkpoint uint64) (rules meta.Rules, leaseMillis uint64, err error) {
	heard, err := s.statusAfter(ctx, checkpoint)
	return meta.Rules(heard.GetRules()), heard.GetLeaseTimeMs(), err
}

// Announced returns how many of the cluster's cells this one led clients to, at a certified checkpoint or later.
func (s *Source) Announced(ctx context.Context, checkpoint uint64) (cells int, err error) {
	heard, err := s.statusAfter(ctx, checkpoint)
	return int(heard.GetCellsAnnounced()), err
}

func (s *Source) statusAfter(ctx context.Context, checkpoint uint64) (*api.CellStatus, error) {
	for {
		heard, _, _ := s.cell.survey(ctx) // the copy is made, and is worth waiting for a gateway
		if heard != nil && heard.Checkpoint >= checkpoint {
			return heard, nil
		}
		select {
		case <-time.After(longestRest):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Range returns the first records of a span of keys, as of a checkpoint that the gateway chooses.
func (s *Source) Range(ctx context.Context, request *api.CopyRangeRequest) (*api.CopyRangeReply, error) {
	reply, err := attempt(ctx, s, api.CellClient.CopyRange, request)
	s.provenance.notePiece(reply.GetAsOf())
	return reply, err
}

// Changes returns a piece of one checkpoint's changes.
func (s *Source) Changes(ctx context.Context, request *api.CopyChangesRequest) (*api.CopyChangesReply, error) {
	reply, err := attempt(ctx, s, api.CellClient.CopyChanges, request)
	s.provenance.notePiece(reply.GetAsOf())
	return reply, err
}

// PauseWrites cuts a checkpoint, and has later writes wait until ResumeWrites or until the limit has passed.
func (s *Source) PauseWrites(ctx context.Context, limit time.Duration) (checkpoint uint64, err error) {
	pause, err := attempt(ctx, s, api.CellClient.PauseWrites, &api.PauseWritesRequest{LimitMs: uint32(limit.Milliseconds())})
	return pause.GetCheckpoint(), err
}

// ResumeWrites ends the pause that began at a checkpoint. It fails unless that has lasted until now.
func (s *Source) ResumeWrites(ctx context.Context, checkpoint uint64) error {
	_, err := attempt(ctx, s, api.CellClient.ResumeWrites, &api.Pause{Checkpoint: checkpoint})
	return err
}

func attempt[In, Out any](ctx context.Context, s *Source, call func(api.CellClient, context.Context, In, ...grpc.CallOption) (Out, error), in In) (Out, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceTime)
	defer cancel()
	turn := s.turn.Load()
	out, err := call(api.NewCellClient(s.gateways[turn%uint64(len(s.gateways))]), ctx, in)
	if err == nil {
		return out, nil
	}
	s.turn.CompareAndSwap(turn, turn+1)
	if coded := api.CodeError(err); coded != nil {
		return out, coded
	}
	return out, fmt.Errorf("%w in %s (%s)", ErrUnreachable, s.cell.gateways.cell, status.Convert(err).Message())
}
