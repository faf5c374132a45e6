package load

import "iter"

const (
	// After skewedTries draws that found nothing fit, an operation draws
	// uniformly; after maxTries it gives up.
	skewedTries = 16
	maxTries    = 48
)

// A filter says whether a locked file suits an operation, and if so may note
// that the operation has begun.
type filter func(fileID, *file) bool

func anyFile(fileID, *file) bool { return true }

// claim returns a file as the subject of a request, if it exists and suits.
func (ns *Namespace) claim(id fileID, sent tick, suits filter) (subject, bool) {
	f := ns.lock(id)
	defer ns.unlock(id)
	s := subject{id, f.place(id), ns.peek(f).floors(), sent}
	return s, (f.state == present || f.state == moving) && suits(id, f)
}

// candidates yields spots for one operation, and whether each one's file is
// wanted only if it is still in a hot directory.
func (p *pacer) candidates(c *call, popular bool) iter.Seq2[uint32, bool] {
	return func(yield func(uint32, bool) bool) {
		hot := p.skew.wantsHotDir(p.random)
		for try := range maxTries {
			var spot uint32
			switch hot = hot && try < skewedTries; {
			case hot:
				spot = p.hotSpots.next(struct{}{})
			case popular && try < skewedTries:
				spot = p.popularSpots.next(p.skew.offset(c.intended))
			default:
				spot = p.unpopularSpots.next(p.skew.offset(c.intended))
			}
			if !yield(spot, hot) {
				return
			}
		}
	}
}

func (p *pacer) claimSpot(c *call, spot uint32, hot bool, suits filter) (subject, bool) {
	return p.ns.claim(p.ns.occupant(spot), c.sent(), func(id fileID, f *file) bool {
		return (!hot || p.skew.isHot(f.dir)) && suits(id, f)
	})
}

// drawFile draws files by the skew until one suits.
func (p *pacer) drawFile(c *call, suits filter) (subject, bool) {
	for spot, hot := range p.candidates(c, true) {
		if s, ok := p.claimSpot(c, spot, hot, suits); ok {
			return s, true
		}
	}
	return subject{}, false
}

// drawDir draws a hot directory, or the one that a drawn spot was filled in.
// It uses no lookahead, because its caller may have locked a file.
func (p *pacer) drawDir(c *call) dirID {
	if p.skew.wantsHotDir(p.random) {
		return p.skew.hotDir(p.random).dir
	}
	return p.ns.homeOf(p.skew.popular(p.random, p.skew.offset(c.intended)))
}

// drawNeighbour draws another directory of the same volume.
func (p *pacer) drawNeighbour(c *call, of dirID) dirID {
	for range maxTries {
		if id := p.drawDir(c); id != of && p.ns.dir(id).volume == p.ns.dir(of).volume {
			return id
		}
	}
	if of.isVolume() {
		return p.ns.dirAt(int(of), minDepth, 0)
	}
	return p.ns.dirPlace(of).dir
}
