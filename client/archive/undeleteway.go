package archive

import (
	"cmp"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// This file asks the cells for what no listing or record shows: the directories above one, and when each was last opened.

// cellFacts is what Undelete asks each cell once.
type cellFacts struct {
	root meta.Attr
	// history is the root's.
	history *meta.History
	// gauges are as they were at readAt.
	gauges *meta.Gauges
	readAt time.Time
}

func (u *undeleter) factsOf(cell int) (*cellFacts, error) {
	return u.facts.get(cell, func() (_ *cellFacts, err error) {
		f := new(cellFacts)
		f.root, f.history, err = u.bulk.RootHistory(u.ctx, cell)
		if err != nil {
			return nil, err
		}
		f.gauges, err = u.bulk.Gauges(u.ctx, cell)
		f.readAt = time.Now()
		return f, err
	})
}

// wallTime returns when the cell's lease time was, or will be, the given one. Each outage since makes the answer later than the truth.
func (f *cellFacts) wallTime(leaseTime uint64) time.Time {
	return time.UnixMilli(f.readAt.UnixMilli() + int64(leaseTime-f.gauges.LeaseTime))
}

func (u *undeleter) historyOf(e *walk.Entry) (meta.History, error) {
	request := e.Request(meta.OpUsage)
	request.Flags |= meta.WithHistory
	reply, err := u.bulk.Do(u.ctx, request)
	if err != nil {
		return meta.History{}, err
	}
	return *reply.History, nil
}

// passage is a directory on a way, as it is now or as it was removed.
type passage struct {
	attr *meta.Attr
	// opened is as in meta.History.
	opened int64
}

// lostWay stands for directories that cannot be seen. Nobody knows whom they kept out.
var lostWay = passage{attr: &meta.Attr{Type: meta.TypeDirectory}}

// liveDirectory is a generation of which only the number is known.
func liveDirectory(inode uint64) *generation {
	return &generation{query: client.TrashQuery{Cell: meta.CellOf(inode), Directory: inode}}
}

// wayOf returns a directory and those above it, from the inside out, but for the root. The way of a record leads through
// the generations that it was in. So it never has a copy that Undelete has made of one of them, and opened since.
func (u *undeleter) wayOf(g *generation) (way []passage, err error) {
	for ; g.record != nil; g = g.in {
		way = append(way, passage{g.attr, g.record.Opened})
	}
	// Directories that moved between two looks may seem to be in each other.
	for inode, seen := g.query.Directory, map[uint64]bool{}; inode != meta.Root; {
		if inode == 0 || seen[inode] {
			return append(way, lostWay), nil
		}
		p, err := u.livePassage(inode)
		if client.IsOutage(err) || u.ctx.Err() != nil {
			return nil, cmp.Or(err, u.ctx.Err())
		}
		if err != nil {
			return append(way, lostWay), nil
		}
		way = append(way, p)
		seen[inode] = true
		inode = p.attr.Parent
	}
	return way, nil
}

// livePassage asks for the history last, so that it covers whatever the attributes show.
func (u *undeleter) livePassage(inode uint64) (passage, error) {
	return u.passages.get(inode, func() (passage, error) {
		attr, err := u.change(&meta.Request{Op: meta.OpStat, At: inode})
		if err != nil {
			return passage{}, err
		}
		history, err := u.historyOf(&walk.Entry{Attr: *attr})
		return passage{detached(attr), history.Opened}, err
	})
}

// gatesOf returns the part of a directory's way that keeps somebody out.
func (u *undeleter) gatesOf(g *generation) ([]passage, error) {
	way, err := u.wayOf(g)
	return slices.DeleteFunc(way, func(p passage) bool { return p.attr.Mode&passing == passing }), err
}
