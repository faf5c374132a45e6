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

// trashed is a record, and the query that found it.
type trashed struct {
	*meta.Trashed
	query client.TrashQuery
	// isMadeUp says that no cell has it (lostandfound.go).
	isMadeUp bool
}

func (t trashed) isRemoval() bool { return t.Kind == meta.Unlinked || t.Kind == meta.Destroyed }

// past is the Note of each entry in a walk through the trash: all that has borne one name.
type past struct {
	// live is nil if nothing bears it now.
	live *meta.Attr
	// records are oldest first.
	records []trashed
	// beneath has a query for each directory among those that the walk goes into. They are listed as one.
	beneath []client.TrashQuery
	// above is the directory in which top has looked the name up.
	above *walk.Entry
	// chosen and target are for Undelete.
	chosen *trashed
	target *lazyDestination
}

func pastOf(e *walk.Entry) *past { return e.Note.(*past) }

// pastReader lists directories together with what the trash has of them.
type pastReader struct {
	bulk *client.Bulk
	// firstDeadline gives, by cell, the lowest that has not expired. A cell is asked only if a path leads there.
	firstDeadline []func() (uint64, error)
	// withExpired adds the records that cannot be brought back, but still take room.
	withExpired bool
	// inPlace says that what is found will be brought back at the same path.
	inPlace bool
	// lostDirectories gives what lostAndFound holds. It is nil unless the reader shows that.
	lostDirectories func() ([]trashed, error)
}

func newPastReader(ctx context.Context, bulk *client.Bulk) *pastReader {
	r := &pastReader{bulk: bulk}
	for cell := range bulk.Client().Cells() {
		r.firstDeadline = append(r.firstDeadline, sync.OnceValues(func() (uint64, error) {
			gauges, err := bulk.Client().Gauges(ctx, cell)
			if err != nil {
				return 0, err
			}
			return gauges.LeaseTime + 1, nil
		}))
	}
	if bulk.Client().IsOperator() {
		r.lostDirectories = sync.OnceValues(func() ([]trashed, error) { return r.findLost(ctx) })
	}
	return r
}

func (r *pastReader) hasExpired(t *meta.Trashed) (bool, error) {
	cell := meta.CellOf(t.Attr.Inode)
	if cell >= len(r.firstDeadline) {
		return false, errCellAdded
	}
	first, err := r.firstDeadline[cell]()
	return t.Deadline < first, err
}

// open has the walk go into an entry's live directory, and into the directories among some of its records.
func (r *pastReader) open(e *walk.Entry, records ...trashed) {
	p := pastOf(e)
	p.beneath = nil
	switch {
	case p.live == nil || p.live.Type != meta.TypeDirectory:
	case p.live.Inode == meta.Root:
		for cell := range r.firstDeadline {
			p.beneath = append(p.beneath, client.TrashQuery{Cell: cell, Directory: meta.Root})
		}
	default:
		p.beneath = append(p.beneath, client.TrashQuery{Cell: meta.CellOf(p.live.Inode), Directory: p.live.Inode})
	}
	for _, t := range records {
		if t.Attr.Type == meta.TypeDirectory {
			p.beneath = append(p.beneath, t.query.Beneath(t.Trashed))
		}
	}
	if len(p.beneath) > 0 {
		e.Attr.Type = meta.TypeDirectory
	}
}

// openAll is a walk.Walker's Prepare that goes into every directory, live or removed.
func (r *pastReader) openAll(_ context.Context, page *walk.Page) error {
	for _, e := range page.Entries {
		r.open(e, pastOf(e).records...)
	}
	return nil
}

// top looks a path up through live and removed directories alike. The caller opens it.
func (r *pastReader) top(ctx context.Context, whole string) (*walk.Entry, error) {
	plain, err := walk.WithoutDotDot(ctx, r.bulk.Client(), whole)
	if err != nil {
		return nil, walk.About(whole, err)
	}
	followsLast := strings.HasSuffix(plain, "/") || strings.HasSuffix(plain, "/.")
	e := &walk.Entry{Name: "/", Note: &past{live: &meta.Attr{Inode: meta.Root, Type: meta.TypeDirectory}}}
	names := strings.FieldsFunc(path.Join("/", plain), func(c rune) bool { return c == '/' })
	for i, name := range names {
		r.open(e, pastOf(e).records...)
		p, err := r.lookUp(ctx, e, name, i+1 < len(names) || followsLast)
		if err != nil {
			return nil, walk.About(whole, err)
		}
		p.above = e
		e = &walk.Entry{Name: path.Join(e.Name, name), Depth: i + 1, Note: p}
	}
	return e, nil
}

func (r *pastReader) lookUp(ctx context.Context, dir *walk.Entry, name string, follows bool) (*past, error) {
	live, err := r.statIn(ctx, pastOf(dir).live, name, dir.Weight())
	entry := live
	if err == nil && follows && live.Type == meta.TypeSymlink {
		live, err = r.statIn(ctx, pastOf(dir).live, name, dir.Weight()|meta.Follow)
	}
	if err != nil && !errors.Is(err, meta.NotFound) && !errors.Is(err, meta.NotDirectory) {
		return nil, err
	}
	page := &pastPage{names: map[string]*past{}}
	for _, q := range pastOf(dir).beneath {
		q.Name = name
		err = r.read(ctx, q, page)
		if err != nil {
			return nil, err
		}
	}
	p := page.of(name)
	p.live = live
	if r.inPlace && follows && entry != nil {
		p.records = slices.DeleteFunc(p.records, func(t trashed) bool { return !r.mayInherit(entry, &t.Attr) })
	}
	if live == nil && len(p.records) == 0 {
		return nil, ErrNotInTrash
	}
	return p.sorted(), nil
}

// statIn goes by the directory's inode, since its path may lead elsewhere by now.
func (r *pastReader) statIn(ctx context.Context, dir *meta.Attr, name string, flags meta.Flags) (*meta.Attr, error) {
	if dir == nil {
		return nil, meta.NotFound
	}
	reply, err := r.bulk.Do(ctx, &meta.Request{Op: meta.OpStat, At: dir.Inode, Path: name, Flags: flags})
	if err != nil {
		return nil, err
	}
	return &reply.Attr, nil
}

// mayInherit reports whether what has taken a removed directory's name may be given its files.
// That directory may be all that kept them private, so a stranger's may not, and nor may a symlink.
func (r *pastReader) mayInherit(live, removed *meta.Attr) bool {
	isTrusted := live.UID == removed.UID || live.UID == r.bulk.Client().User().UID
	return live.Type == meta.TypeDirectory && removed.Type == meta.TypeDirectory && isTrusted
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

// sorted goes by time first, since a top-level name may have been in several cells.
func (p *past) sorted() *past {
	slices.SortFunc(p.records, func(a, b trashed) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Version, b.Version)) })
	return p
}

// list is a walk.Walker's List.
func (r *pastReader) list(ctx context.Context, dir *walk.Entry, after string) (entries []*walk.Entry, last string, err error) {
	page := &pastPage{after: after, names: map[string]*past{}}
	err = r.readLive(ctx, dir, page)
	for _, q := range pastOf(dir).beneath {
		if err == nil {
			err = r.read(ctx, q, page)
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

func (r *pastReader) readLive(ctx context.Context, dir *walk.Entry, page *pastPage) error {
	live := pastOf(dir).live
	if live == nil || live.Type != meta.TypeDirectory {
		return nil
	}
	reply, err := r.bulk.Do(ctx, &meta.Request{Op: meta.OpList, At: live.Inode, Name: page.after, Flags: dir.Weight()})
	if err != nil {
		return unlessGone(err)
	}
	for name, attr := range reply.Page.All() {
		page.of(name).live = new(*attr)
	}
	if reply.More {
		page.endAt(reply.Page.Last)
	}
	return nil
}

// read adds one directory's records to a page. They are in order of name only within each deadline, so it takes a run of each.
func (r *pastReader) read(ctx context.Context, q client.TrashQuery, page *pastPage) error {
	if q.Cell >= len(r.firstDeadline) {
		return errCellAdded
	}
	err := r.readLost(q, page)
	if err != nil || q.Directory == lostAndFoundInode {
		return err
	}
	deadline, err := r.firstDeadline[q.Cell]()
	if errors.Is(err, client.ErrNoTrash) && q.Directory == meta.Root && len(r.firstDeadline) > 1 {
		return nil // the path may lead to a cell that has been switched
	}
	if err != nil {
		return err
	}
	if r.withExpired {
		deadline = 0
	}
	run := &pastRun{pastPage: page, query: q}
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
	query    client.TrashQuery
	deadline uint64
	last     string
	count    int
}

// begin returns the position of a deadline's first name for the page.
func (r *pastRun) begin(deadline uint64) *meta.TrashKey {
	return &meta.TrashKey{Deadline: deadline, Place: meta.Place{Directory: r.query.Directory, Name: r.after}, Version: math.MaxUint64}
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
	_, _, isForward := forward.Parse(t.Attr.Text)
	if !isForward || t.Directory != meta.Root {
		p := r.of(t.Name)
		p.records = append(p.records, trashed{Trashed: t, query: r.query})
	}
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
