package client

import (
	"context"
	"sync"

	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
)

// Traffic counts the requests that one gateway has answered since it started.
type Traffic struct {
	Cell, Gateway string
	Reads, Writes Waits
	// Unvoted got NO_MAJORITY, OVERLOADED or OUTCOME_UNKNOWN.
	Unvoted uint64
}

// Waits counts voted requests by the bound, in microseconds, on their wait in the gateway.
type Waits map[uint64]uint64

// Traffic asks every gateway of every cell, and leaves out those that do not answer.
func (c *Client) Traffic(ctx context.Context) (all []Traffic) {
	ctx, cancel := context.WithTimeout(ctx, statusTime)
	defer cancel()
	var mu sync.Mutex
	var asked sync.WaitGroup
	for _, cell := range c.cells() {
		for gateway := range cell.gateways.all() {
			asked.Go(func() {
				if traffic, err := cell.traffic(ctx, gateway); err == nil {
					mu.Lock()
					defer mu.Unlock()
					all = append(all, traffic)
				}
			})
		}
	}
	asked.Wait()
	return all
}

func (c *cell) traffic(ctx context.Context, gateway int) (Traffic, error) {
	var s *api.CellStatus
	err := c.ask(gateway, func(to api.CellClient) (err error) {
		s, err = to.Status(ctx, new(emptypb.Empty))
		return err
	})
	t := s.GetTraffic()
	return Traffic{
		Cell: c.gateways.cell, Gateway: s.GetGateway(), Reads: waitsOf(t.GetReadWaits()), Writes: waitsOf(t.GetWriteWaits()),
		Unvoted: t.GetNoMajority() + t.GetOverloaded() + t.GetOutcomeUnknown(),
	}, err
}

func waitsOf(buckets []*api.Wait) Waits {
	waits := Waits{}
	for _, bucket := range buckets {
		waits[bucket.UpToUs] = bucket.Count
	}
	return waits
}
