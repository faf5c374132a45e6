package walk

// This file lists the changed directories again, and visits what has come to them, a batch at a time.

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

// maxStamped is about how many entries a batch has, and bounds the directories in hand too. Only tests change it.
var maxStamped = 32 << 10

// meeting stands for a directory's mark in the trail, with the version at which it was last listed.
type meeting struct {
	version uint64
	ordinal int
}

func meetingOf(dir *Entry) meeting { return meeting{dir.Attr.Version, dir.ordinal} }

func (m meeting) isBefore(other meeting) bool {
	return cmp.Or(cmp.Compare(m.version, other.version), cmp.Compare(m.ordinal, other.ordinal)) < 0
}

// relisting is one return's way through the changed directories.
type relisting struct {
	*wholeRun
	// unfinished are those in hand.
	unfinished []*listing
	// batch has the stamped entries that await their visit.
	batch []*Entry
	// isCrowded says that they have not all fitted in one batch.
	isCrowded bool
}

// listing is how far a directory has been listed again.
type listing struct {
	dir    *Entry
	after  string
	isOver bool
}

func (r *wholeRun) listAgain(changed map[uint64]meeting) (err error) {
	for inode, above := range r.aboveNew {
		if other, hasChanged := changed[inode]; !hasChanged || above.version < other.version {
			changed[inode] = above
		}
	}
	clear(r.aboveNew)
	l := relisting{wholeRun: r}
	failure := r.trail.each(r.top, func(m mark) {
		wanted, hasChanged := changed[m.inode]
		if err != nil || !hasChanged || m.dir == nil || m.dir.ordinal != wanted.ordinal {
			return
		}
		m.dir.Attr.Version = wanted.version
		l.unfinished = append(l.unfinished, &listing{dir: m.dir})
		if len(l.unfinished) == maxStamped {
			err = l.finishListings()
		}
	})
	err = cmp.Or(err, failure)
	if err == nil {
		err = l.finishListings()
	}
	if err != nil {
		return err
	}
	return l.visitBatch()
}

func (l *relisting) finishListings() (err error) {
	for err == nil && len(l.unfinished) > 0 {
		err = l.fill()
		if err == nil && len(l.batch) >= maxStamped {
			l.isCrowded = true
			err = l.sift()
		}
		if err == nil && l.isCrowded && len(l.batch) >= maxStamped/2 {
			err = l.visitBatch()
		}
	}
	return err
}

func (l *relisting) visitBatch() error {
	arrivals, err := l.arrivalsAmong(l.batch)
	l.batch = nil
	if err != nil {
		return err
	}
	return l.visitArrivals(arrivals)
}

// fill lists on until the batch is full, or no directory is left.
func (l *relisting) fill() error {
	var room atomic.Int64
	room.Store(int64(maxStamped - len(l.batch)))
	found := make([][]*Entry, len(l.unfinished))
	var listings errgroup.Group
	listings.SetLimit(entriesAtOnce)
	for i, next := range l.unfinished {
		listings.Go(func() error {
			for !next.isOver && room.Load() > 0 {
				stamped, err := l.stampedOnNextPage(next)
				if err != nil {
					found[i], next.isOver = nil, true
					return l.tell(next.dir, err)
				}
				room.Add(-int64(len(stamped)))
				found[i] = append(found[i], stamped...)
			}
			return nil
		})
	}
	err := listings.Wait()
	l.batch = append(l.batch, slices.Concat(found...)...)
	l.unfinished = slices.DeleteFunc(l.unfinished, func(next *listing) bool { return next.isOver })
	return err
}

// stampedOnNextPage returns the entries that may have come to a directory since it was listed. An inode that gets a name is stamped.
func (l *relisting) stampedOnNextPage(next *listing) (stamped []*Entry, err error) {
	dir := next.dir
	since := dir.Attr.Version
	if dir.Attr.Inode == meta.Root {
		since = 0
	}
	reply, err := l.listAfter(l.ctx, dir, next.after)
	if err != nil {
		return nil, err
	}
	for name, attr := range reply.Page.All() {
		isLeftOut := l.isCrowded && attr.Type != meta.TypeDirectory && l.isNewlyMade(attr.Inode)
		if attr.Version > since && !isLeftOut {
			stamped = append(stamped, dir.Child(name, attr))
		}
	}
	next.after, next.isOver = strings.Clone(reply.Page.Last), !reply.More
	return slices.DeleteFunc(stamped, l.isPassing), nil
}

// sift drops the files that the walk need not meet, since each batch costs a search of the whole trail.
// One that has not arrived anywhere either was where it is all along, and has been met, or was made during the walk.
func (l *relisting) sift() error {
	end, err := l.follower.catchUp(l.ctx)
	if err != nil {
		return l.top.About(err)
	}
	l.noteSinces()
	isLogWhole := l.follower.lacking() == nil
	hasArrived := map[uint64]bool{}
	for _, e := range l.batch {
		hasArrived[e.Attr.Inode] = !isLogWhole
	}
	err = l.follower.each(0, end, func(a meta.Arrival) error {
		if _, isWanted := hasArrived[a.Inode]; isWanted {
			hasArrived[a.Inode] = true
		}
		return nil
	})
	l.batch = slices.DeleteFunc(l.batch, func(e *Entry) bool {
		return !e.IsDir() && (!hasArrived[e.Attr.Inode] || l.isNewlyMade(e.Attr.Inode))
	})
	return l.top.About(err)
}
