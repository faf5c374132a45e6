package blob

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"ledgerline/meta"
)

// trace says that a save took effect, or the store was opened, in an era and at a time of the cell's. A blob's name cannot: it is
// given before the save, and a snapshot may fall between the two. It is kept as an empty blob.
type trace struct {
	kind traceKind
	cell int
	era  era
	at   int64
}

type traceKind string

const (
	saved traceKind = "saved"
	// opened shows a history as well, but a cell that forgets it has lost no contents.
	opened traceKind = "opened"
)

var traceForm = regexp.MustCompile(`^[0-9a-f]{16}/(saved|opened)-(\d{1,5})-` + eraForm + `-([0-9a-f]{16})-[A-Z2-7]{8}$`)

func (t trace) newName(cluster string) string {
	return fmt.Sprintf("%s/%s-%d-%s-%016x-%s", cluster, t.kind, t.cell, t.era, uint64(t.at), rand.Text()[:8])
}

func parseTrace(name string) (t trace, ok bool) {
	parts := traceForm.FindStringSubmatch(name)
	if parts == nil {
		return t, false
	}
	cell, _ := strconv.Atoi(parts[2]) // it is five digits at most
	return trace{traceKind(parts[1]), cell, era(parts[3]), parseTime(parts[4])}, true
}

const (
	// keptTraces is not one, or a listing could pass the place of a trace's successor and then find the trace gone.
	keptTraces = 2
	// tracesAtOnce is how many older ones a writer removes with one request.
	tracesAtOnce = 32
)

// tracer keeps one writer's trace for one era. Saves that wait for it share the next.
type tracer struct {
	era era
	// wanted is the time of the latest save.
	wanted atomic.Int64

	mu sync.Mutex
	at int64
	// names are the traces that it has not removed, oldest first.
	names []string
}

// tracerOf returns that of a cell's present era. An earlier era's trace stays in the store.
func (s *Store) tracerOf(cell int, r era, at int64) *tracer {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tracers[cell]
	if t == nil || t.era != r {
		t = &tracer{era: r}
		s.tracers[cell] = t
	}
	t.wanted.Store(max(t.wanted.Load(), at))
	return t
}

// leaveTrace returns once the store shows that this history came as far as a file's last change.
func (s *Store) leaveTrace(ctx context.Context, file *meta.Attr) error {
	cell := meta.CellOf(file.Inode)
	r, err := s.presentEra(ctx, cell)
	if err != nil {
		return err
	}
	t := s.tracerOf(cell, r, file.Ctime)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.at >= file.Ctime {
		return nil
	}
	at := t.wanted.Load()
	name := trace{saved, cell, r, at}.newName(s.cluster)
	err = s.putEmpty(ctx, name)
	if err != nil {
		return err
	}
	t.at = at
	t.names = append(t.names, name)
	if len(t.names) == tracesAtOnce+keptTraces {
		tidy(ctx, func(ctx context.Context) error { return s.removeMany(ctx, t.names[:tracesAtOnce]) })
		t.names = slices.Delete(t.names, 0, tracesAtOnce)
	}
	return nil
}
