package recent

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

const (
	mostSurveys = 1024
	// mostGaps has one for each view of a run that grows, and some for other runs.
	mostGaps = variant.MaxViews + 32
	// mostWideGaps has one more for each link that a write may visit. Only mostWideSurveys have so many, which bounds their memory.
	mostWideGaps    = mostGaps + meta.MaxSpread
	mostWideSurveys = 16
	// idleCheckpoints is how long a survey that nobody uses is kept.
	idleCheckpoints = 256
)

// Gaps remembers ranges in which scans found only deletions, here and in the store, so that later scans need not step over them.
//
// A gap has no row at any epoch from its asOf through its until, since each row is cut out of the gaps before anybody can see it.
type Gaps struct {
	// Passed counts the deletions that scans have stepped over all the same, but for the last few of each run.
	Passed atomic.Int64

	mu sync.Mutex
	// surveys has one for each owner of rows that has had a gap of late.
	surveys map[string]*survey
	// wide has those that may keep mostWideGaps, from the oldest.
	wide []*survey
	// published is the epoch of the last rows that were cut out.
	published live.Epoch
	// uses counts the times that a gap was added or used.
	uses uint64
}

type survey struct {
	// gaps may overlap, since a longer one is of no use to a scan at an earlier epoch.
	gaps []gap
	// arrivals has every row that was put after since, in order of epochs. A gap that is added may be older than some.
	arrivals []arrival
	since    live.Epoch
	idleFor  int
	isWide   bool
}

// gap runs up to but not including to.
type gap struct {
	from, to string
	// until is live.Head, unless the survey does not know what has arrived since asOf.
	asOf, until live.Epoch
	lastUse     uint64
}

// covers leaves the gaps of later epochs alone, since arrivals may cut this one to pieces.
func (g gap) covers(other gap) bool {
	return g.asOf == other.asOf && other.until <= g.until && g.from <= other.from && other.to <= g.to
}

func (g gap) overlaps(other gap) bool { return g.from < other.to && other.from < g.to }

type arrival struct {
	key   string
	epoch live.Epoch
}

// Beyond returns the furthest end of the gaps that hold a key at an epoch, or the empty string.
func (g *Gaps) Beyond(key []byte, epoch live.Epoch) string {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.surveys[string(field.OwnerOf(key))]
	if s == nil {
		return ""
	}
	best := &gap{}
	for i := range s.gaps {
		other := &s.gaps[i]
		if other.asOf <= epoch && epoch <= other.until && other.from <= string(key) && string(key) < other.to && other.to > best.to {
			best = other
		}
	}
	g.uses++
	best.lastUse = g.uses
	s.idleFor = 0
	return best.to
}

// Add is told of a range of one owner's keys that had no row after a round that is over.
// The writer gives live.Head, for a range that has none among all that it has published.
func (g *Gaps) Add(from, to []byte, epoch live.Epoch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.surveyOf(string(field.OwnerOf(from)))
	if epoch == live.Head {
		epoch = g.published
	}
	g.uses++
	added := gap{string(from), string(to), epoch, live.Head, g.uses}
	if epoch < s.since {
		added.until = epoch
	}
	s.gaps = slices.DeleteFunc(s.gaps, added.covers)
	// One write visits all of a file's runs in turn, and would push out each gap before the next write could use it.
	if from[0] == field.Backlinks && len(s.gaps) == mostGaps && !slices.ContainsFunc(s.gaps, added.overlaps) {
		g.widen(s)
	}
	found := survey{gaps: []gap{added}}
	for i := len(s.arrivals) - 1; i >= 0 && s.arrivals[i].epoch > epoch; i-- {
		found.cut(s.arrivals[i].key)
	}
	s.gaps = append(s.gaps, found.gaps...)
	s.trim()
}

func (g *Gaps) widen(s *survey) {
	if s.isWide {
		return
	}
	s.isWide = true
	g.wide = append(g.wide, s)
	if len(g.wide) > mostWideSurveys {
		g.wide[0].isWide = false
		g.wide[0].trim()
		g.wide = slices.Delete(g.wide, 0, 1)
	}
}

func (g *Gaps) surveyOf(owner string) *survey {
	if g.surveys[owner] != nil {
		return g.surveys[owner]
	}
	for other := range g.surveys {
		if len(g.surveys) < mostSurveys {
			break
		}
		g.drop(other)
	}
	g.surveys[owner] = &survey{since: g.published}
	return g.surveys[owner]
}

func (g *Gaps) drop(owner string) {
	g.wide = slices.DeleteFunc(g.wide, func(s *survey) bool { return s == g.surveys[owner] })
	delete(g.surveys, owner)
}

func (s *survey) cut(key string) {
	for i := range len(s.gaps) {
		if s.gaps[i].until == live.Head && s.gaps[i].from <= key && key < s.gaps[i].to {
			upper := s.gaps[i]
			upper.from = key + "\x00"
			s.gaps[i].to = key
			s.gaps = append(s.gaps, upper)
		}
	}
	s.trim()
}

func (s *survey) trim() {
	most := mostGaps
	if s.isWide {
		most = mostWideGaps
	}
	if len(s.gaps) > most {
		slices.SortFunc(s.gaps, func(a, b gap) int { return cmp.Compare(b.lastUse, a.lastUse) })
		s.gaps = slices.Delete(s.gaps, most, len(s.gaps))
	}
}

// admit cuts out the rows that are about to be published.
func (g *Gaps) admit(touched []touch, numbers []touchNumber, epoch live.Epoch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.published = epoch
	for i := 0; i < len(numbers) && len(g.surveys) > 0; i++ {
		t := &touched[numbers[i]-1]
		s := g.surveys[string(field.OwnerOf(t.Key))]
		if s != nil && t.After != nil {
			key := string(t.Key)
			s.arrivals = append(s.arrivals, arrival{key, epoch})
			s.cut(key)
		}
	}
}

// forget is called for each checkpoint.
func (g *Gaps) forget(through live.Epoch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for owner, s := range g.surveys {
		s.arrivals = slices.DeleteFunc(s.arrivals, func(a arrival) bool { return a.epoch <= through })
		s.since = max(s.since, through)
		s.idleFor++
		if s.idleFor > idleCheckpoints {
			g.drop(owner)
		}
	}
}
