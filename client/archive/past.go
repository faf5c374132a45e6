package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"sync"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/internal/core/forward"
	"ledgerline/meta"
)

// pastNames is how many names of one deadline a page has at least, if there are more.
const pastNames = 500

// ErrNotInTrash says that nothing can be brought back at a path.
var ErrNotInTrash = fmt.Errorf("%w: the trash has nothing of it", meta.NotFound)

var errCellAdded = errors.New("its cell was added meanwhile")

// trashed is a record, and the directory in which it was found.
type trashed struct {
	*meta.Trashed
	in *generation
	// isMadeUp says that no cell has it.
	isMadeUp bool
}

func (t trashed) isRemoval() bool { return t.Kind == meta.Unlinked || t.Kind == meta.Destroyed }

func isDirectory(a *meta.Attr) bool { return a != nil && a.Type == meta.TypeDirectory }

// generation is one of the directories that have had a path.
type generation struct {
	query client.TrashQuery
	attr  *meta.Attr
	// record is nil if it is live.
	record *trashed
	// in is the directory that it is or was in.
	in *generation

	// bar, unless nil, says why Undelete brings back nothing from it.
	bar error
	// original is the generation of which it is an unfinished copy, if it is one.
	original *generation
}

// past is the Note of each entry in a walk through the trash: all that has borne one name.
type past struct {
	// live is nil if nothing bears it now. It is in liveIn.
	live   *meta.Attr
	liveIn *generation
	// isLink says that a symlink bears it, which the path follows. Live is then what that leads to.
	isLink bool
	// records are oldest first. If isThinned, only pastReader.each gives them all, from the stretches (pastname.go).
	records        []trashed
	isThinned      bool
	leftByThinning int
	stretches      []stretch
	// beneath are the directories among those that the walk goes into. They are listed as one.
	beneath []*generation
	// above is the directory in which top has looked the name up.
	above *walk.Entry

	// choice and target are for Undelete.
	choice
	target *restoredDirectory
}

// liveGeneration returns nil unless the walk goes into a live directory.
func (p *past) liveGeneration() *generation {
	if len(p.beneath) == 0 || p.beneath[0].record != nil {
		return nil
	}
	return p.beneath[0]
}

func pastOf(e *walk.Entry) *past { return e.Note.(*past) }

// liveEntry returns the entry of what bears a name now, as a plain walk would have it. It is not for the root.
func liveEntry(e *walk.Entry) *walk.Entry {
	p := pastOf(e)
	return (&walk.Entry{Attr: *p.liveIn.attr, Depth: e.Depth - 1}).Child(path.Base(e.Name), p.live)
}

// pastReader lists directories together with what the trash has of them.
type pastReader struct {
	bulk *client.Bulk
	// gauges are by cell. A cell is asked only if a path leads there.
	gauges []func() (*meta.Gauges, error)
	// withExpired adds the records that cannot be brought back, but still take room.
	withExpired bool
	// keepsToListings says that a path which a listing can have shown means nothing else.
	keepsToListings bool
	// traitsOf tells apart the records that thinning must not take for alike.
	traitsOf func(*trashed) traits
	// lostDirectories gives what lostAndFound holds of lostCells. It is nil unless the reader shows that.
	lostDirectories func() ([]trashed, error)
	lostCells       []int
	// unheard is the outage of a cell that top has done without.
	unheard error
}

func newPastReader(ctx context.Context, bulk *client.Bulk) *pastReader {
	r := &pastReader{bulk: bulk, traitsOf: func(*trashed) traits { return traits{} }}
	for cell := range bulk.Client().Cells() {
		r.lostCells = append(r.lostCells, cell)
		r.gauges = append(r.gauges, sync.OnceValues(func() (*meta.Gauges, error) { return bulk.Gauges(ctx, cell) }))
	}
	if bulk.Client().IsOperator() {
		r.lostDirectories = sync.OnceValues(func() ([]trashed, error) { return r.findLost(ctx) })
	}
	return r
}

// firstDeadline returns the lowest that has not expired in a cell.
func (r *pastReader) firstDeadline(cell int) (uint64, error) {
	if cell >= len(r.gauges) {
		return 0, errCellAdded
	}
	gauges, err := r.gauges[cell]()
	if err != nil {
		return 0, err
	}
	return gauges.LeaseTime + 1, nil
}

func (r *pastReader) hasExpired(t *meta.Trashed) (bool, error) {
	first, err := r.firstDeadline(meta.CellOf(t.Attr.Inode))
	return t.Deadline < first, err
}

// eachIn visits all the unexpired records of a cell.
func (r *pastReader) eachIn(ctx context.Context, cell int, visit func(*meta.Trashed)) error {
	first, err := r.firstDeadline(cell)
	if err != nil {
		return err
	}
	for t, err := range r.bulk.Trash(ctx, client.TrashQuery{Cell: cell}, first) {
		if err != nil {
			return err
		}
		visit(t)
	}
	return nil
}

// open has the walk go into an entry's live directory, and into those among its records.
func (r *pastReader) open(e *walk.Entry) {
	p := pastOf(e)
	p.beneath = nil
	if isDirectory(p.live) {
		query := client.TrashQuery{Cell: meta.CellOf(p.live.Inode), Directory: p.live.Inode}
		p.beneath = append(p.beneath, &generation{query: query, attr: detached(p.live), in: p.liveIn})
	}
	for _, t := range p.records {
		if isDirectory(&t.Attr) {
			kept := t.detached()
			p.beneath = append(p.beneath, &generation{query: t.in.query.Beneath(kept.Trashed), attr: &kept.Attr, record: kept, in: t.in})
		}
	}
	if len(p.beneath) > 0 {
		e.Attr.Type = meta.TypeDirectory
	}
}

// detached returns a copy that keeps no reply in memory.
func (t trashed) detached() *trashed {
	record := *t.Trashed
	record.Name, record.Caller, record.Attr = strings.Clone(t.Name), strings.Clone(t.Caller), *detached(&t.Attr)
	t.Trashed = &record
	return &t
}

// openAll is a walk.Walker's Prepare that goes into every directory, live or removed.
func (r *pastReader) openAll(_ context.Context, page *walk.Page) error {
	for _, e := range page.Entries {
		r.open(e)
	}
	return nil
}

// pastPage gathers the names that follow one, up to the last that all its sources have given whole.
type pastPage struct {
	// until is empty while no source has stopped short.
	after, until string
	names        map[string]*past
}

func (p *pastPage) of(name string) *past {
	if p.names[name] == nil {
		p.names[name] = new(past)
	}
	return p.names[name]
}

func (p *pastPage) endsBefore(name string) bool { return p.until != "" && p.until < name }

func (p *pastPage) endAt(name string) {
	p.until = min(cmp.Or(p.until, name), name)
	maps.DeleteFunc(p.names, func(name string, _ *past) bool { return p.endsBefore(name) })
}

// walker goes through the trash. It counts records among what it holds.
func (r *pastReader) walker(prepare func(context.Context, *walk.Page) error) *walk.Walker {
	return &walk.Walker{List: r.list, Prepare: prepare, Weigh: func(e *walk.Entry) int { return len(pastOf(e).records) }}
}

// list is a walk.Walker's List.
func (r *pastReader) list(ctx context.Context, dir *walk.Entry, after string) (entries []*walk.Entry, last string, err error) {
	page := &pastPage{after: after, names: map[string]*past{}}
	err = r.readLive(ctx, dir, page)
	for _, g := range pastOf(dir).beneath {
		for _, q := range r.queriesOf(g) {
			if err == nil {
				err = r.read(ctx, g, q, page)
			}
		}
	}
	if err != nil {
		return nil, "", err
	}
	for _, name := range slices.Sorted(maps.Keys(page.names)) {
		entries = append(entries, &walk.Entry{Parent: dir, Name: name, Depth: dir.Depth + 1, Note: page.names[name].sorted()})
	}
	return entries, page.until, nil
}

// queriesOf returns one for each cell that has a part of a directory.
func (r *pastReader) queriesOf(g *generation) (queries []client.TrashQuery) {
	if g.query.Directory != meta.Root {
		return []client.TrashQuery{g.query}
	}
	for cell := range r.gauges {
		queries = append(queries, client.TrashQuery{Cell: cell, Directory: meta.Root})
	}
	return queries
}

func (r *pastReader) readLive(ctx context.Context, dir *walk.Entry, page *pastPage) error {
	live := pastOf(dir).live
	if !isDirectory(live) {
		return nil
	}
	reply, err := r.bulk.Do(ctx, &meta.Request{Op: meta.OpList, At: live.Inode, Name: page.after, Flags: dir.Weight()})
	if err != nil {
		return unlessGone(err)
	}
	for name, attr := range reply.Page.All() {
		p := page.of(name)
		p.live, p.liveIn = new(*attr), pastOf(dir).liveGeneration()
	}
	if reply.More {
		page.endAt(reply.Page.Last)
	}
	return nil
}

// read adds one directory's records to a page. They are in order of name only within each deadline, so it takes a run of each.
func (r *pastReader) read(ctx context.Context, g *generation, q client.TrashQuery, page *pastPage) error {
	err := r.readLost(g, q, page)
	if err != nil || q.Directory == lostAndFoundInode {
		return err
	}
	deadline, err := r.firstDeadline(q.Cell)
	if err != nil {
		return err
	}
	if r.withExpired {
		deadline = 0
	}
	run := &pastRun{pastPage: page, in: g, query: q, traitsOf: r.traitsOf}
	for from := run.begin(deadline); from != nil; {
		records, next, err := r.bulk.TrashPage(ctx, q, *from)
		if err != nil {
			return err
		}
		for i := range records {
			run.add(&records[i])
		}
		from = run.goOn(next)
	}
	return nil
}

// pastRun is how far a page has come in one deadline of one directory.
type pastRun struct {
	*pastPage
	in       *generation
	query    client.TrashQuery
	traitsOf func(*trashed) traits
	deadline uint64
	last     string
	count    int
}

// begin returns the position of a deadline's first name for the page.
func (r *pastRun) begin(deadline uint64) *meta.TrashKey {
	return &meta.TrashKey{Deadline: deadline, Place: meta.Place{Directory: r.in.query.Directory, Name: r.after}, Version: math.MaxUint64}
}

func (r *pastRun) add(t *meta.Trashed) {
	if t.Deadline != r.deadline {
		r.deadline, r.last, r.count = t.Deadline, "", 0
	}
	if t.Name != r.last && r.count >= pastNames {
		r.endAt(r.last)
		r.count = 0
	}
	if t.Name <= r.after || r.endsBefore(t.Name) {
		return
	}
	if t.Name != r.last {
		r.last = t.Name
		r.count++
	}
	if !isForward(t) {
		kept := trashed{Trashed: t, in: r.in}.detached()
		r.of(kept.Name).add(r.query, *kept, r.traitsOf)
	}
}

func isForward(t *meta.Trashed) bool {
	_, _, parses := forward.Parse(t.Attr.Text)
	return parses && t.Directory == meta.Root
}

// goOn skips what lies outside the page.
func (r *pastRun) goOn(next *meta.TrashKey) *meta.TrashKey {
	switch {
	case next == nil:
		return nil
	case next.Name <= r.after:
		return r.begin(next.Deadline)
	case r.endsBefore(next.Name):
		return r.begin(next.Deadline + 1)
	}
	return next
}
