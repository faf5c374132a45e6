package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"ledgerline/api"
)

// ErrHistoryChanged says that the pieces which a Source gave may be of two histories.
var ErrHistoryChanged = errors.New("the cell was recovered or lost rounds meanwhile, so the copy could mix two histories; run it again")

// provenance has, for each era that pieces came from, the time of the latest round that any rests on.
type provenance struct {
	mu      sync.Mutex
	through map[uint64]int64
}

func (p *provenance) note(era uint64, wallTime int64) {
	if era == 0 {
		return // a gateway that has yet to hear of an era names none
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.through == nil {
		p.through = map[uint64]int64{}
	}
	p.through[era] = max(p.through[era], wallTime)
}

func (p *provenance) notePiece(m *api.Moment) { p.note(m.GetEra(), m.GetWallTime()) }

func (p *provenance) isWithin(l Lineage) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for era, through := range p.through {
		holds := func(r Reign) bool { return r.ID == era && (r.Ended == 0 || through <= r.Ended) }
		if !slices.ContainsFunc(l.Reigns, holds) {
			return false
		}
	}
	return true
}

// CheckHistory fails with ErrHistoryChanged unless the cell's history still holds every round that the pieces
// so far rest on, and the era of each earlier call. A copy calls it before its first piece and after its last.
func (s *Source) CheckHistory(ctx context.Context) error {
	reply, err := attempt(ctx, s, api.CellClient.Lineage, &api.LineageRequest{Past: true})
	if err != nil {
		return err
	}
	lineage := Lineage{Reigns: each(reply.Reigns, eraOf)}
	if !s.provenance.isWithin(lineage) {
		s.turn.Add(1) // this gateway may only be behind
		return ErrHistoryChanged
	}
	if n := len(lineage.Reigns); n > 0 {
		s.provenance.note(lineage.Reigns[n-1].ID, lineage.Reigns[n-1].Began)
	}
	return nil
}
