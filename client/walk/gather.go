package walk

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/meta"
)

// maxGathered bounds what is gathered beneath the directories that have arrived. The rest of them is listed
// as in a first pass, so an entry there that has been met already is an ErrMetTwice.
const maxGathered = defaultAhead

// gathered is what a pass on the way back visits in one directory.
type gathered struct {
	entries map[named]*Entry
	failure error
}

// named tells apart the entries of one directory that have had one name in turn.
type named struct {
	name  string
	inode uint64
}

func (e *Entry) adopt(child *Entry) {
	if e.gathered == nil || e.gathered.entries == nil {
		e.gathered = &gathered{entries: map[named]*Entry{}}
	}
	child.Parent = e
	e.gathered.entries[named{child.Name, child.Attr.Inode}] = child
}

func (r *wholeRun) listGathered(ctx context.Context, dir *Entry, after string) (entries []*Entry, last string, err error) {
	if g := dir.gathered; g != nil {
		// A directory that is OnTheWay comes before what has taken its name.
		inOrder := func(a, b *Entry) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Return, a.Return)) }
		return slices.SortedFunc(maps.Values(g.entries), inOrder), "", g.failure
	}
	reply, err := r.listAfter(ctx, dir, after)
	if err != nil {
		return nil, "", err
	}
	for name, attr := range reply.Page.All() {
		e := dir.Child(name, attr)
		e.Return = Arrived
		entries = append(entries, e)
	}
	if reply.More {
		last = reply.Page.Last
	}
	return entries, last, nil
}

// arrivalsAmong returns the stamped entries that are still to be visited, each with what is gathered beneath it.
func (r *wholeRun) arrivalsAmong(stamped []*Entry) ([]*Entry, error) {
	arrivals, err := r.withoutMet(stamped)
	room := uint64(maxGathered)
	for level := arrivals; err == nil && len(level) > 0; {
		var dirs []*Entry
		for _, e := range level {
			if e.IsDir() && e.Attr.Size <= room {
				room -= e.Attr.Size
				dirs = append(dirs, e)
			}
		}
		level, err = r.unmetIn(dirs)
		for _, e := range level {
			e.Parent.adopt(e)
		}
	}
	if err == nil && r.Overwrites {
		err = r.noteRemade(arrivals)
	}
	return slices.DeleteFunc(arrivals, r.prune), err
}

// prune reports whether an arrival is left out, since all of it is newly made.
// Without the cells' arrivals, only its version would show what moves into a new directory, so that goes into the trail.
func (r *wholeRun) prune(e *Entry) bool {
	if r.hasOlder(e) || e.IsDir() && r.follower.lacking() != nil {
		return false
	}
	if e.IsDir() {
		r.aboveNew[e.Parent.Attr.Inode] = meetingOf(e.Parent)
	}
	return true
}

// hasOlder reports whether an entry, or any beneath it, may have been in the tree all along.
func (r *wholeRun) hasOlder(e *Entry) bool {
	if e.gathered == nil {
		return e.IsDir() || !r.isNewlyMade(e.Attr.Inode)
	}
	return !r.isNewlyMade(e.Attr.Inode) || slices.ContainsFunc(slices.Collect(maps.Values(e.gathered.entries)), r.hasOlder)
}

// unmetIn is for directories that have arrived.
func (r *wholeRun) unmetIn(dirs []*Entry) ([]*Entry, error) {
	found := make([][]*Entry, len(dirs))
	var listings errgroup.Group
	listings.SetLimit(entriesAtOnce)
	for i, dir := range dirs {
		listings.Go(func() (err error) {
			var entries []*Entry
			err = r.listAll(dir, func(name string, attr *meta.Attr) { entries = append(entries, dir.Child(name, attr)) })
			if client.IsOutage(err) {
				return r.tell(dir, err)
			}
			if err == nil {
				found[i] = slices.DeleteFunc(entries, r.isPassing)
			}
			dir.gathered = &gathered{failure: err} // which matters only if the pass goes into it
			return nil
		})
	}
	err := listings.Wait()
	if err != nil {
		return nil, err
	}
	return r.withoutMet(slices.Concat(found...))
}

func (r *wholeRun) listAll(dir *Entry, visit func(name string, attr *meta.Attr)) error {
	for after := ""; ; {
		reply, err := r.listAfter(r.ctx, dir, after)
		if err != nil {
			return err
		}
		for name, attr := range reply.Page.All() {
			visit(name, attr)
		}
		if !reply.More {
			return nil
		}
		after = reply.Page.Last
	}
}

// withoutMet drops the entries whose inodes have been met under as many names as they have, and gives the others their Return.
func (r *wholeRun) withoutMet(entries []*Entry) ([]*Entry, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	meetings, metAt := map[uint64]uint64{}, map[uint64]uint64{}
	isTaken := map[uint64]bool{}
	for _, e := range entries {
		e.pathHash = r.trail.hashOf(e.Parent, e.Name)
		meetings[e.Attr.Inode], metAt[e.pathHash] = 0, 0
	}
	err := r.trail.each(r.top, func(m mark) {
		if _, isWanted := meetings[m.inode]; isWanted && !r.undone[visit{m.inode, m.path}] {
			meetings[m.inode]++
		}
		if _, isWanted := metAt[m.path]; isWanted {
			metAt[m.path] = m.inode
			isTaken[m.path] = isTaken[m.path] || m.takesPath
		}
	})
	for _, e := range entries {
		inode := e.Attr.Inode
		if meetings[inode] > 0 && metAt[e.pathHash] != inode {
			r.movedTo[inode] = e.Parent.Attr.Inode
		}
		switch {
		case metAt[e.pathHash] == inode || meetings[inode] > 0 && (e.IsDir() || meetings[inode] >= e.Attr.Nlink):
			continue
		case metAt[e.pathHash] != 0:
			e.Return, e.former = Replaced, metAt[e.pathHash]
			e.isPathTaken, e.wasMet = isTaken[e.pathHash], meetings[inode] > 0
		case meetings[inode] > 0:
			e.Return = Linked
		default:
			e.Return = Arrived
		}
		meetings[inode]++
	}
	return slices.DeleteFunc(entries, func(e *Entry) bool { return e.Return == 0 }), err
}
