package client

import (
	"context"
	"math"
	"sync"

	"ledgerline/meta"
)

// A new volume is empty, and takes its room only later. So cells count as equal that lack no
// more than one part in roomParts of the most room, or a run of new volumes would all go to one.
const roomParts = 4

// usualOfferTime is how long the making of a volume waits for a cell that may be down.
const usualOfferTime = 2 * hedgeAfter

// offer is what a cell has said of itself.
type offer struct {
	// root is nil unless the cell answered promptly.
	root *meta.Attr
	// roomBytes is nil if it is not known.
	roomBytes *uint64
}

// roomiest returns the cell for a new volume, and the version of its root.
func (t *trip) roomiest(ctx context.Context, present *cell) (best *cell, version uint64) {
	ctx, cancel := context.WithTimeout(ctx, t.client.offerTime)
	defer cancel()
	cells := t.client.cells()
	offers := make([]offer, len(cells))
	var asking sync.WaitGroup
	for i, cell := range cells {
		asking.Go(func() { offers[i].root, _ = t.lstat(ctx, cell, meta.Root, "") })
		asking.Go(func() {
			status, _, err := cell.survey(ctx)
			if err == nil {
				offers[i].roomBytes = status.RoomBytes
			}
		})
	}
	asking.Wait()
	index, version := bestOffer(offers, present.index)
	return cells[index], version
}

// bestOffer takes the cell with the fewest volumes among those with the most room. A tie goes to the name's present home.
func bestOffer(offers []offer, present int) (best int, version uint64) {
	var most uint64
	for _, o := range offers {
		if o.root != nil && o.roomBytes != nil {
			most = max(most, *o.roomBytes)
		}
	}
	best, fewest := present, uint64(math.MaxUint64)
	for i, o := range offers {
		if o.root == nil || o.roomBytes != nil && *o.roomBytes < most-most/roomParts {
			continue
		}
		if o.root.Nlink < fewest || o.root.Nlink == fewest && i == present {
			best, fewest, version = i, o.root.Nlink, o.root.Version
		}
	}
	return best, version
}
