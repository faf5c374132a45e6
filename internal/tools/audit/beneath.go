package audit

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// This file finds the paths that a search's directories have had, since an event shows only the path of its own time.

// stay is a directory's time at one path, by the numbers of its first and last writes.
type stay struct {
	path        string
	first, last uint64
}

// move is the renaming of a directory. An exchange may be two with one number.
type move struct {
	number   uint64
	from, to string
}

// isBeneath reports whether an event lay beneath the query's path, or beneath a directory that has had it.
func (s *search) isBeneath(e *page.Event) bool {
	at := pathOf(e)
	isUnder := func(directory string) bool { return strings.HasPrefix(at, directory+"/") }
	return s.Path == "/" || isUnder(s.Path) || slices.ContainsFunc(s.stays, func(d stay) bool {
		return d.first <= e.Number && e.Number <= d.last && isUnder(d.path)
	})
}

// findStays reads the whole log of each cell that has one of the search's directories.
func (s *search) findStays(ctx context.Context) error {
	for _, v := range s.views {
		isIn := func(inode uint64) bool {
			return inode != meta.Root && meta.CellOf(inode) == v.cell && !slices.Contains(s.files, inode)
		}
		if v.name == inventories || !slices.ContainsFunc(slices.Collect(maps.Keys(s.inodes)), isIn) {
			continue
		}
		err := s.findStaysIn(ctx, v)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *search) findStaysIn(ctx context.Context, v *view) error {
	var (
		moves []move
		from  string
		// seen has each directory's latest sighting as first, and its end as last.
		seen = map[uint64]stay{}
	)
	err := v.scan(ctx, numbersThrough(1, v.end.Number), func(e *page.Event) {
		if e.Kind == meta.EventMovedFrom {
			from = strings.Clone(pathOf(e))
		}
		if e.Image.Type != meta.TypeDirectory {
			return
		}
		if e.Kind == meta.EventMovedTo {
			moves = append(moves, move{e.Number, from, strings.Clone(pathOf(e))})
		}
		_, isOnTheWay := s.homes[e.Inode]
		switch {
		case !isOnTheWay && !s.inodes[e.Inode] || e.Directory == 0:
		case e.Kind == meta.EventRemoved:
			seen[e.Inode] = stay{strings.Clone(pathOf(e)), e.Number - 1, e.Number - 1}
		default:
			seen[e.Inode] = stay{strings.Clone(pathOf(e)), e.Number, math.MaxUint64}
		}
	})
	if err != nil {
		return err
	}
	for inode := range s.inodes {
		sighting, isSeen := s.sightingOf(inode, seen)
		if isSeen && meta.CellOf(inode) == v.cell && !slices.Contains(s.files, inode) {
			s.stays = append(s.stays, staysAround(sighting.path, sighting.first, inode, sighting.last, moves)...)
		}
	}
	if s.live == nil || s.live.Type != meta.TypeDirectory || meta.CellOf(s.live.Inode) != v.cell {
		return nil
	}
	now, err := v.segments.bulk.Client().PathOf(ctx, s.live.Inode)
	s.stays = append(s.stays, staysAround(now, math.MaxUint64, s.live.Inode, math.MaxUint64, moves)...)
	return err
}

// sightingOf also finds a directory that only an inventory shows. That has never moved by itself, so it goes with the one above.
func (s *search) sightingOf(inode uint64, seen map[uint64]stay) (stay, bool) {
	below := ""
	for range len(s.homes) + 1 {
		sighting, isSeen := seen[inode]
		if inode == meta.Root {
			sighting, isSeen = stay{last: math.MaxUint64}, true
		}
		if isSeen {
			sighting.path += below
			return sighting, true
		}
		home := s.homes[inode]
		inode, below = home.Directory, "/"+home.Name+below
	}
	return stay{}, false
}

// staysAround returns those of a directory that had a path after the write seenAt, and lived from one write to another.
func staysAround(path string, seenAt, born, last uint64, moves []move) (stays []stay) {
	moves = slices.DeleteFunc(slices.Clone(moves), func(m move) bool { return m.number < born || m.number > last })
	var undone uint64
	for _, m := range slices.Backward(moves) {
		if former, isMoved := rebase(path, m.to, m.from); isMoved && m.number <= seenAt && m.number != undone {
			path, undone = former, m.number
		}
	}
	first := born
	for _, m := range moves {
		if next, isMoved := rebase(path, m.from, m.to); isMoved && m.number != first {
			stays = append(stays, stay{path, first, m.number})
			path, first = next, m.number
		}
	}
	return append(stays, stay{path, first, last})
}

// rebase returns what a path becomes when a directory is renamed, if it is that one's or lies beneath it.
func rebase(path, from, to string) (string, bool) {
	rest, hasPrefix := strings.CutPrefix(path, from)
	return to + rest, hasPrefix && (rest == "" || rest[0] == '/')
}
