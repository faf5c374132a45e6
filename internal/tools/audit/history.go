package audit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client/walk"
	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// Query selects a history. No filter hides a gap.
type Query struct {
	Path string
	// Beneath adds every event that, at its time, lay beneath Path or beneath a directory that has had it. That reads the whole log, twice.
	Beneath bool
	// These are zero to select all.
	User         string
	Since, Until time.Time
}

// search is one query while it is answered.
type search struct {
	Query
	views []*view
	// inodes have been at the path, and places are the ways to name it from the directories above.
	inodes map[uint64]bool
	places map[meta.Place]bool
	// tenures say when each of the inodes had the path, as far as that has been followed.
	tenures map[uint64][]tenure
	// homes has a place of each inode that has had the path, or a path above it.
	homes map[uint64]meta.Place
	// files are those of the inodes that are known to be no directories.
	files []uint64
	// live is what has the path now, or nil.
	live *meta.Attr
	// stays are found only for Beneath.
	stays []stay
}

// History visits the events of whatever has had a path, wherever that was before or went afterwards, and of the files that it replaced, oldest first. A directory's
// include those that made, moved or removed its entries. It includes all that was confirmed before the call.
func (l *Log) History(ctx context.Context, q Query, visit func(*Record) error) (err error) {
	_, err = States(ctx, l.Client)
	if err != nil {
		return err
	}
	q.Path, err = walk.WithoutDotDot(ctx, l.Client, q.Path)
	if err != nil {
		return err
	}
	q.Path = path.Clean("/" + q.Path)
	names := strings.FieldsFunc(q.Path, func(c rune) bool { return c == '/' })
	way, err := l.liveWay(ctx, names)
	if err != nil {
		return err
	}
	s := &search{Query: q, inodes: map[uint64]bool{meta.Root: true}, places: map[meta.Place]bool{}}
	s.tenures, s.homes = map[uint64][]tenure{meta.Root: {always}}, map[uint64]meta.Place{}
	defer s.close()
	s.views, err = l.views(ctx, true)
	for i := 0; err == nil && i < len(names); i++ {
		for directory := range s.inodes {
			s.places[meta.Place{Directory: directory, Name: path.Join(names[i:]...)}] = true
		}
		err = s.descend(ctx, names[i], way[i])
	}
	if err == nil {
		err = s.addForerunners(ctx)
	}
	if err == nil && q.Beneath {
		err = s.findStays(ctx)
	}
	if err != nil {
		return err
	}
	return s.tell(ctx, visit)
}

// liveWay returns what each part of a path leads to now, or nil. It follows every symlink but a last one.
func (l *Log) liveWay(ctx context.Context, names []string) ([]*meta.Attr, error) {
	way := make([]*meta.Attr, len(names))
	for i := range names {
		stat := l.Client.Stat
		if i == len(names)-1 {
			stat = l.Client.Lstat
		}
		attr, err := stat(ctx, path.Join(names[:i+1]...))
		if errors.Is(err, meta.NotFound) || errors.Is(err, meta.NotDirectory) {
			break
		}
		if err != nil {
			return nil, err
		}
		way[i] = attr
	}
	return way, nil
}

// views returns the inventories' and then each cell's. They must be closed even if it fails, and some may then be nil.
func (l *Log) views(ctx context.Context, withIndex bool) ([]*view, error) {
	names := append([]string{inventories}, l.Client.Cells()...)
	views := make([]*view, len(names))
	var opening errgroup.Group
	for i, name := range names {
		opening.Go(func() (err error) {
			views[i], err = l.view(ctx, name)
			if err == nil && withIndex {
				err = views[i].openIndex(ctx)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return views, opening.Wait()
}

func (s *search) close() { closeViews(s.views) }

func closeViews(views []*view) {
	for _, v := range views {
		if v != nil {
			v.close()
		}
	}
}

// scan visits every event of the segments that have any of some keys.
func (s *search) scan(ctx context.Context, keys []key, visit func(*page.Event)) error {
	for _, v := range s.views {
		numbers, err := v.find(append(keys, unreadKey))
		if err != nil {
			return v.damagedIndex(err)
		}
		err = v.scan(ctx, numbers, visit)
		if err != nil {
			return err
		}
	}
	return nil
}

// scan visits every event of some segments. It passes over a damaged one, which the history shows as a gap.
func (v *view) scan(ctx context.Context, numbers []uint64, visit func(*page.Event)) error {
	for one := range v.each(ctx, numbers) {
		if one.err == nil {
			one.err = one.eachEvent(func(_ page.Page, e *page.Event) {
				globalize(e, v.cell)
				visit(e)
			})
		}
		if one.err != nil && !v.segments.isDamage(ctx, one.err) {
			return one.err
		}
		if one.err != nil {
			v.damaged = append(v.damaged, one.number)
		}
	}
	return nil
}

// descend replaces the search's inodes by those that have had a name in one of them while that had its path. Live has it now, unless that is nil.
func (s *search) descend(ctx context.Context, name string, live *meta.Attr) error {
	var keys []key
	for directory := range s.inodes {
		keys = append(keys, placeKey(meta.Place{Directory: directory, Name: name}))
	}
	type naming struct{ directory, inode uint64 }
	signs, kinds, forwards := map[naming][]sign{}, map[uint64]meta.Type{}, map[uint64]bool{}
	err := s.scan(ctx, keys, func(e *page.Event) {
		if e.Inode != 0 && s.inodes[e.Directory] && placeOf(e).Name == name {
			l := naming{e.Directory, e.Inode}
			signs[l] = append(signs[l], signOf(e))
			kinds[e.Inode] = max(kinds[e.Inode], e.Image.Type)
			forwards[e.Inode] = forwards[e.Inode] || isForward(e)
		}
	})
	tenures := map[uint64][]tenure{}
	for l, all := range signs {
		had := overlaps(s.tenures[l.directory], tenuresOf(all))
		if len(had) > 0 && !forwards[l.inode] {
			tenures[l.inode] = append(tenures[l.inode], had...)
			s.homes[l.inode] = meta.Place{Directory: l.directory, Name: name}
		}
	}
	if live != nil {
		kinds[live.Inode] = live.Type
		if !slices.ContainsFunc(tenures[live.Inode], func(t tenure) bool { return t.to == always.to }) {
			tenures[live.Inode] = []tenure{always} // the log does not show how it came there
		}
	}
	s.inodes, s.tenures, s.files, s.live = map[uint64]bool{}, tenures, nil, live
	for inode := range tenures {
		s.inodes[inode] = true
		if kinds[inode] != meta.TypeDirectory && kinds[inode] != 0 {
			s.files = append(s.files, inode)
		}
	}
	return err
}

// addForerunners adds the files that the search's own have replaced, under any name. `put` and many editors save by a rename.
func (s *search) addForerunners(ctx context.Context) error {
	for newest := s.files; len(newest) > 0; {
		var (
			keys     []key
			replaced page.Event
		)
		for _, inode := range slices.Compact(slices.Sorted(slices.Values(newest))) {
			keys = append(keys, inodeKey(inode))
		}
		forerunners := map[uint64][]uint64{}
		err := s.scan(ctx, keys, func(e *page.Event) {
			if e.Kind == meta.EventRemoved {
				replaced = *e
			} else if e.Kind == meta.EventMovedTo && e.Number == replaced.Number {
				forerunners[e.Inode] = append(forerunners[e.Inode], replaced.Inode)
			}
		})
		if err != nil {
			return err
		}
		known := len(newest)
		for i := 0; i < len(newest); i++ {
			for _, inode := range forerunners[newest[i]] {
				if !s.inodes[inode] {
					s.inodes[inode], newest = true, append(newest, inode)
				}
			}
		}
		newest = newest[known:]
	}
	return nil
}

// isForward reports whether an event makes a symlink that only leads clients to another cell.
func isForward(e *page.Event) bool {
	return e.Op == meta.OpSymlink && e.Directory == meta.Root && meta.IsForwardTarget(e.Text)
}

func (v *view) damagedIndex(failure error) error {
	return fmt.Errorf("the index in %s cannot be read, and `ledgerline audit verify` says why: %w", v.index.path, failure)
}

// selects reports whether an event is of the history, whatever the filters.
func (s *search) selects(e *page.Event) bool {
	switch {
	case e.Kind == meta.EventOrdered && e.Inode == 0:
		return s.inodes[meta.Root]
	case s.inodes[e.Inode], s.inodes[e.Directory] && changesEntries(e):
		return true
	case e.Kind == meta.EventBarred && s.inodes[e.Directory] && placeOf(e).Name == "":
		return true
	case e.Inode == 0 && s.places[placeOf(e)]:
		return true
	}
	return s.Beneath && e.Kind != page.Listed && s.isBeneath(e)
}

// concerns reports whether a cell's gaps could hide events of the history.
func (s *search) concerns(v *view) bool {
	isIn := func(inode uint64) bool { return inode == meta.Root || meta.CellOf(inode) == v.cell }
	return len(s.inodes) == 0 || path.Dir(s.Path) == "/" && s.live == nil || slices.ContainsFunc(slices.Collect(maps.Keys(s.inodes)), isIn)
}

func (s *search) segmentsIn(v *view) ([]uint64, error) {
	if s.Beneath && v.name != inventories {
		return numbersThrough(1, v.end.Number), nil
	}
	keys := []key{gapKey}
	for inode := range s.inodes {
		keys = append(keys, inodeKey(inode))
	}
	for place := range s.places {
		keys = append(keys, placeKey(place))
	}
	numbers, err := v.find(keys)
	if err != nil {
		return nil, v.damagedIndex(err)
	}
	return slices.Compact(slices.Sorted(slices.Values(append(numbers, v.damaged...)))), nil
}

// tell merges the chains' records by their times.
func (s *search) tell(ctx context.Context, visit func(*Record) error) error {
	type source struct {
		next func() (*Record, error, bool)
		head *Record
	}
	var sources []*source
	for _, v := range s.views {
		if v.name == inventories || s.concerns(v) {
			next, stop := iter.Pull2(s.recordsIn(ctx, v))
			defer stop()
			sources = append(sources, &source{next: next})
		}
	}
	t := newTeller(s, visit)
	for {
		var oldest *source
		for _, from := range sources {
			var err error
			if from.head == nil {
				from.head, err, _ = from.next()
			}
			if err != nil {
				return err
			}
			if from.head != nil && (oldest == nil || from.head.Time.Before(oldest.head.Time)) {
				oldest = from
			}
		}
		if oldest == nil {
			return t.end()
		}
		err := t.take(oldest.head)
		if err != nil {
			return err
		}
		oldest.head = nil
	}
}

// recordsIn yields a chain's records and gaps, and ends after an error.
func (s *search) recordsIn(ctx context.Context, v *view) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		numbers, err := s.segmentsIn(v)
		if err != nil {
			yield(nil, err)
			return
		}
		r := &recorder{search: s, view: v, pages: map[meta.Digest]uint64{}}
		if v.name != inventories && v.end.Number == 0 {
			yield(r.gap(time.Now().UnixNano(), "this cell records nothing"), nil)
		}
		for one := range v.each(ctx, numbers) {
			records, err := r.recordsOf(ctx, one)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, record := range records {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}
