package blob

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"regexp"
	"strconv"
	"strings"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// That a cell knows nothing of a blob shows it to be dead only in the history that the cell remembers. A rollback
// or a clone makes another, in which the same numbers are drawn. So each blob names the era in which it was
// stored, and a cell may give up only those that no other history can have heard of.

// maxErasInStore bounds the eras that a collection holds in memory.
const maxErasInStore = 1 << 20

// era names the rounds of one leader, in any history: 16 digits of their first time, and 16 of chance.
// Names therefore sort by age.
type era string

const eraForm = `([0-9a-f]{32})`

func eraOf(r client.Reign) era { return era(fmt.Sprintf("%016x%016x", uint64(r.Began), r.ID)) }

func (r era) began() int64 { return parseTime(string(r[:16])) }

// parseTime takes hexadecimal digits, and gives the latest time for too large a number.
func parseTime(digits string) int64 {
	t, _ := strconv.ParseInt(digits, 16, 64)
	return t
}

// askLineage waits for an answer that is as wanted.
func askLineage(ctx context.Context, c *client.Client, cell int, past bool, wanted func(client.Lineage) bool) (client.Lineage, error) {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	for ; ; time.Sleep(lineagePause) {
		l, err := c.Lineage(ctx, cell, past)
		if err == nil && wanted(l) {
			return l, nil
		}
		if ctx.Err() != nil {
			return l, fmt.Errorf("asking for the cell's lineage: %w", cmp.Or(err, ctx.Err()))
		}
	}
}

// askPresent returns a cell's present era, and how far that has come.
func askPresent(ctx context.Context, c *client.Client, cell int) (trace, error) {
	l, err := askLineage(ctx, c, cell, false, func(l client.Lineage) bool { return len(l.Reigns) > 0 })
	if err != nil {
		return trace{}, err
	}
	r := eraOf(l.Reigns[0])
	return trace{kind: saved, cell: cell, era: r, at: max(l.Time, r.began())}, nil
}

// presentEra never falls back on one that was heard earlier, which a clone would share with its original.
func (s *Store) presentEra(ctx context.Context, cell int) (era, error) {
	if cell >= len(s.client.Cells()) {
		return "", nil // the client can point no file there at a blob
	}
	now, err := s.questionsFor(cell).present.ask(ctx, func(ctx context.Context) (trace, error) { return askPresent(ctx, s.client, cell) })
	if err != nil {
		return "", cmp.Or(ctx.Err(), fmt.Errorf("%w: %v", ErrNoAnswer, err))
	}
	return now.era, nil
}

// sighting is the latest sign of one kind, in the store, of one era of one cell.
type sighting struct {
	at   int64
	name string
}

// sign is what a sighting is of. A blob is a sign of a save, and one of an old release has no era.
type sign struct {
	kind traceKind
	era  era
}

// sightings has those of one cell.
type sightings map[sign]sighting

// latestSave returns the last era in which anything was stored.
func (seen sightings) latestSave() (latest era, found bool) {
	for s := range seen {
		if s.kind == saved {
			latest, found = max(latest, s.era), true
		}
	}
	return latest, found
}

// sight returns what a listing of the store shows of each cell that has blobs or traces.
func (s *Store) sight(ctx context.Context, listing iter.Seq2[string, error]) (map[int]sightings, error) {
	byCell := map[int]sightings{}
	count := 0
	for name, err := range listing {
		err = cmp.Or(err, ctx.Err())
		if err != nil {
			return nil, err
		}
		t, found := parseTrace(name)
		unstaged, _, _ := strings.Cut(name, stagedInfix)
		if o, isBlob := parseName(unstaged); isBlob {
			t, found = trace{kind: saved, cell: meta.CellOf(o.inode), era: o.era}, true
		}
		if !found {
			continue
		}
		if byCell[t.cell] == nil {
			byCell[t.cell] = sightings{}
		}
		last, known := byCell[t.cell][sign{t.kind, t.era}]
		if !known || t.at > last.at {
			byCell[t.cell][sign{t.kind, t.era}] = sighting{t.at, name}
		}
		if !known {
			count++
		}
		if count > maxErasInStore {
			return nil, fmt.Errorf("%s has blobs of too many eras, such as %s", s.where, name)
		}
	}
	return byCell, nil
}

// lineage is one history of a cell.
type lineage struct {
	// ended has each of its eras, with the time of the last round. That is 0 for the present one.
	ended map[era]int64
	// Another history may share all that began until parted, and stranger is the name in the store that shows it.
	parted   int64
	stranger string
}

// isOwn reports whether something that happened in an era is part of this history.
func (l *lineage) isOwn(r era, at int64) bool {
	ended, known := l.ended[r]
	return known && (ended == 0 || at <= ended)
}

// isAloneWith reports whether an era's blobs were made in this history, and are known to no other.
func (l *lineage) isAloneWith(r era) bool { return l.isOwn(r, 0) && r.began() > l.parted }

// compare finds the latest time at which another history may have parted from this one.
func (l *lineage) compare(seen sightings) {
	for s, last := range seen {
		if s.era == "" || l.isOwn(s.era, last.at) {
			continue
		}
		parted := max(s.era.began(), l.ended[s.era])
		if parted > l.parted || parted == l.parted && s.kind == saved {
			l.parted = parted
			l.stranger = last.name
		}
	}
}

// link says where an era's parent ended. That is true in every history, so the store can keep it after the monitors have let go.
type link struct {
	parent era
	ended  int64
}

var linkForm = regexp.MustCompile(`/reign-` + eraForm + `-after-` + eraForm + `-([0-9a-f]{16})$`)

func (s *Store) linkName(child era, l link) string {
	return fmt.Sprintf("%s/reign-%s-after-%s-%016x", cellsDir(s.cluster), child, l.parent, uint64(l.ended))
}

// traceLineage returns a cell's, as of a round after the call, and the names of the links that the store lacks.
func (s *Store) traceLineage(ctx context.Context, c *client.Client, cell int) (l *lineage, missing []string, err error) {
	// A gateway's first answer may be from before a rollback.
	var first uint64
	latest, err := askLineage(ctx, c, cell, true, func(l client.Lineage) bool {
		first = cmp.Or(first, l.Round)
		return l.Round != first || len(l.Reigns) == 0
	})
	if err != nil {
		return nil, nil, err
	}
	links, err := s.readLinks(ctx)
	if err != nil {
		return nil, nil, err
	}
	l = &lineage{ended: map[era]int64{}}
	var oldest era
	for i, r := range latest.Reigns {
		name := eraOf(r)
		l.ended[name] = r.Ended
		oldest = cmp.Or(oldest, name)
		if _, linked := links[name]; i > 0 && !linked {
			parent := latest.Reigns[i-1]
			missing = append(missing, s.linkName(name, link{eraOf(parent), parent.Ended}))
		}
	}
	for up := links[oldest]; up.parent != "" && up.parent < oldest; up = links[oldest] {
		oldest = up.parent
		l.ended[oldest] = up.ended
	}
	return l, missing, nil
}

func (s *Store) readLinks(ctx context.Context) (map[era]link, error) {
	links := map[era]link{}
	for name, err := range s.list(ctx, cellsDir(s.cluster)) {
		if err != nil {
			return nil, err
		}
		parts := linkForm.FindStringSubmatch(name)
		if parts != nil && len(links) < maxErasInStore {
			links[era(parts[1])] = link{era(parts[2]), parseTime(parts[3])}
		}
	}
	return links, nil
}
