package client

import (
	"context"
	"fmt"

	"google.golang.org/grpc/status"

	"ledgerline/api"
)

// Reign is an era: the rounds that one leader of a cell's monitors made. A cell that is rolled back or
// cloned begins an era that the other history lacks.
type Reign struct {
	ID uint64
	// Began and Ended are the cell's times at the first and the last round. The present era's end is 0.
	Began, Ended int64
}

// Lineage is a cell's latest eras, oldest first, as of a round. A cell that the client has not heard of has none.
type Lineage struct {
	Round  uint64
	Reigns []Reign
	// Time is the cell's at that round.
	Time int64
}

// Lineage asks a cell's gateways in turn for its present era. An administrator may ask for the past ones too.
func (c *Client) Lineage(ctx context.Context, index int, past bool) (Lineage, error) {
	cells := c.cells()
	if index >= len(cells) {
		return Lineage{}, nil
	}
	cell := cells[index]
	var err error
	first := 0
	if l := cell.presentLink(); l != nil {
		first = l.gateway
	}
	for i := range cell.gateways.all() {
		var reply *api.LineageReply
		err = cell.ask((first+i)%len(cell.gateways.all()), func(to api.CellClient) (err error) {
			ctx, cancel := context.WithTimeout(ctx, statusTime)
			defer cancel()
			reply, err = to.Lineage(ctx, &api.LineageRequest{Past: past})
			return err
		})
		if err == nil {
			return Lineage{Round: reply.GetRound(), Reigns: each(reply.GetReigns(), eraOf), Time: reply.GetTime()}, nil
		}
	}
	return Lineage{}, fmt.Errorf("%w in %s (%s)", ErrUnreachable, cell.gateways.cell, status.Convert(err).Message())
}

func eraOf(r *api.Reign) Reign { return Reign{ID: r.Id, Began: r.Began, Ended: r.Ended} }
