// Package walk goes through a tree of any size, across cells, in bounded memory.
//
// A walk visits entries one at a time: depth first, and by name within a directory. It lists many directories
// ahead of that, at once. It goes by inode numbers, so no symlink can lead it out of the tree. An entry that
// stays where it is throughout is visited exactly once. A Walker may miss one that moves, or meet it twice. A Whole goes back for it, or says so.
package walk

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// defaultAhead is about 50 MB of entries.
	defaultAhead = 128 << 10
	// pageCost is what a page counts for beside its entries, which bounds the number of small directories in hand.
	pageCost = 64
	// entriesAtOnce is how many of one page Each has in hand.
	entriesAtOnce = 128
)

// Walker says what to do in a tree. Every step is optional, and an error from any but Enter ends the walk.
type Walker struct {
	Bulk *client.Bulk
	// Flags go with each listing. meta.WithXattrs is the one of use.
	Flags meta.Flags
	// Ahead bounds the entries that have been listed and not yet reached. Zero is a good default.
	// One page of each directory above the entry in hand comes on top of that.
	Ahead int
	// Weigh, unless nil, says for how many more entries one counts.
	Weigh func(*Entry) int

	// List, unless nil, takes the place of a directory's listing. It returns the entries that follow a name, in order,
	// and the name after which to go on, which is empty at the end.
	List func(ctx context.Context, dir *Entry, after string) (entries []*Entry, last string, err error)

	// Enter and Prepare run ahead of the other steps, on many goroutines at once, so requests belong there.
	// Enter comes before a directory is listed, and its error counts as the listing's.
	// Prepare comes before anything beneath the page's entries is listed.
	Enter   func(ctx context.Context, dir *Entry) error
	Prepare func(ctx context.Context, page *Page) error

	// These run in order, on the caller's goroutine. Open comes before a page's entries are visited.
	// Visit is for every entry but the top. Leave is for every directory that was not skipped, the top too,
	// with the error that kept it from being listed to its end. Without Leave, that error ends the walk.
	Open  func(page *Page) error
	Visit func(entry *Entry) error
	Leave func(dir *Entry, failure error) error
}

// Page is a run of one directory's entries.
type Page struct {
	Dir     *Entry
	Entries []*Entry
	// After is the name that it follows, and is empty for the first. More says that another follows, which may be empty.
	After string
	More  bool

	// until is the last name of its range, and is empty for the directory's last range (split.go).
	until string
	// inRange is how many pages of that have come before it.
	inRange int
	// waste is how many more entries of the directory have been listed in vain than to some use.
	waste *atomic.Int64

	// cost is what it counts for against Walker.Ahead, once it has been started.
	cost  int
	ready chan struct{}
	// failure is the listing's error, and fatal that of Prepare.
	failure, fatal error
	// next is the directory's next page, and behind the page that the walk will need after this one, as far as is known.
	next, behind *Page
}

func firstPage(dir *Entry) *Page {
	return &Page{Dir: dir, waste: new(atomic.Int64), ready: make(chan struct{})}
}

// expectedCost takes a directory's size for its number of entries.
func (p *Page) expectedCost() int {
	if p.After != "" {
		return pageCost + meta.MaxList
	}
	return pageCost + int(min(p.Dir.Attr.Size, meta.MaxList))
}

// run is one walk.
type run struct {
	*Walker
	ctx     context.Context
	fetches sync.WaitGroup

	mu sync.Mutex
	// front begins the pages that are known and have not been reached, in the order in which they will be.
	front *Page
	// held is the cost of those among them that have been started.
	held int
}

// Walk goes through what is beneath top, if that is a directory. No step is running when it returns.
func (w *Walker) Walk(ctx context.Context, top *Entry) error {
	if !top.IsDir() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	r := &run{Walker: w, ctx: ctx}
	defer r.fetches.Wait()
	defer cancel()
	first := firstPage(top)
	r.change(func() { r.front = first })
	return r.directory(first)
}

// directory goes through a directory from its first page.
func (r *run) directory(page *Page) error {
	dir := page.Dir
	var failure error
	for {
		<-page.ready
		r.change(func() {
			r.front, page.behind = page.behind, nil
			r.held -= page.cost
		})
		err := cmp.Or(r.ctx.Err(), page.fatal)
		failure = cmp.Or(failure, page.failure)
		if err == nil && page.failure == nil {
			err = r.visit(page)
		}
		switch {
		case err != nil:
			return err
		case page.next != nil && !client.IsOutage(failure):
			// The first page is still the caller's, and must not keep all the others.
			done := page
			page, done.next, done.Entries = done.next, nil, nil
		case r.Leave == nil || client.IsOutage(failure):
			return dir.About(failure)
		default:
			return r.Leave(dir, failure)
		}
	}
}

func (r *run) visit(page *Page) (err error) {
	if r.Open != nil {
		err = r.Open(page)
	}
	for _, entry := range page.Entries {
		if err == nil && r.Visit != nil {
			err = r.Visit(entry)
		}
		if first := entry.first; err == nil && first != nil {
			entry.first = nil
			err = r.directory(first)
		}
	}
	return err
}

// change alters the order of pages, and starts those that are needed soonest.
//
// Pages that were started early can be passed by what turns up ahead of them, and are then held for long. So the nearest
// pages get only a part of the room that is free, which leaves some for each deeper level. The front is always started.
func (r *run) change(alter func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	alter()
	ahead := cmp.Or(r.Ahead, defaultAhead)
	nearer := 0
	for page := r.front; page != nil; page = page.behind {
		nearer += cmp.Or(page.cost, page.expectedCost())
		if page != r.front && (nearer > (ahead-r.held)/3 || r.ctx.Err() != nil) {
			return
		}
		if page.cost == 0 {
			page.cost = page.expectedCost()
			r.held += page.cost
			r.fetches.Go(func() { r.fetch(page) })
		}
	}
}

func (r *run) fetch(page *Page) {
	defer close(page.ready)
	var added *Page
	added, page.failure = r.list(page)
	if page.failure != nil {
		return
	}
	page.More = page.next != nil
	cost := pageCost + len(page.Entries)
	for i := 0; r.Weigh != nil && i < len(page.Entries); i++ {
		cost += r.Weigh(page.Entries[i])
	}
	r.change(func() {
		r.held += cost - page.cost
		page.cost = cost
		for at := page; added != nil && at != added; at = at.next {
			at.next.behind, at.behind = at.behind, at.next
		}
	})
	if r.Prepare != nil {
		page.fatal = r.Prepare(r.ctx, page)
	}
	var first, last *Page
	for _, entry := range page.Entries {
		if !entry.IsDir() || entry.Skip || page.fatal != nil {
			continue
		}
		entry.first = firstPage(entry)
		if last != nil {
			last.behind = entry.first
		}
		first, last = cmp.Or(first, entry.first), entry.first
	}
	if first != nil {
		r.change(func() { last.behind, page.behind = page.behind, first })
	}
}

var errEmptyPage = errors.New("its listing does not advance")

// list returns the last of the pages that it has linked in after this one, if any.
func (r *run) list(page *Page) (added *Page, err error) {
	dir := page.Dir
	if page.After == "" && r.Enter != nil {
		err = r.Enter(r.ctx, dir)
		if err != nil {
			return nil, err
		}
	}
	if r.List != nil {
		var last string
		page.Entries, last, err = r.List(r.ctx, dir, page.After)
		if last != "" {
			page.next = &Page{Dir: dir, After: last, ready: make(chan struct{})}
		}
		return page.next, err
	}
	reply, err := r.listAfter(r.ctx, dir, page.After)
	if err != nil {
		return nil, err
	}
	return page.follow(page.fill(reply)), nil
}

func (w *Walker) listAfter(ctx context.Context, dir *Entry, after string) (*meta.Reply, error) {
	reply, err := w.Bulk.Do(ctx, &meta.Request{Op: meta.OpList, At: dir.Attr.Inode, Name: after, Flags: w.Flags | dir.Weight()})
	if err == nil && reply.More && reply.Page.Len == 0 {
		return nil, errEmptyPage
	}
	return reply, err
}

// fill takes the entries of a reply that are in the page's range, and reports whether that has more.
func (p *Page) fill(reply *meta.Reply) (more bool) {
	dir, more := p.Dir, reply.More
	p.Entries = make([]*Entry, 0, reply.Page.Len)
	files := make([]Entry, 0, reply.Page.Len)
	for name, attr := range reply.Page.All() {
		if p.until != "" && name > p.until {
			more = false
			break
		}
		if attr.Type == meta.TypeDirectory {
			p.Entries = append(p.Entries, dir.Child(name, attr))
			continue
		}
		files = append(files, Entry{Parent: dir, Name: name, Attr: *attr, Depth: dir.Depth + 1})
		p.Entries = append(p.Entries, &files[len(files)-1])
	}
	p.waste.Add(int64(reply.Page.Len - 2*len(p.Entries)))
	return more
}

// Each does something for all of a page's entries at once, and returns the first error. Once there is one, it starts no more.
func (p *Page) Each(do func(*Entry) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(entriesAtOnce)
	for _, entry := range p.Entries {
		if failed.Err() != nil {
			break
		}
		group.Go(func() error { return do(entry) })
	}
	return group.Wait()
}
