package walk

import (
	"errors"

	"ledgerline/meta"
)

// side says where a directory lies.
type side uint8

const (
	// removed is also for one with an ancestor that is, since that was read later.
	removed side = iota
	inside
	// outside is also for what the walk does not or cannot go into.
	outside
)

// ancestry has the parents of some directories, each as it was when it was read.
type ancestry struct {
	parents map[uint64]uint64
	// ends has the directories at which a climb has stopped.
	ends map[uint64]side
}

// climb reads the parents of directories, up to the top of the tree or to the root.
func (r *wholeRun) climb(dirs []uint64) (*ancestry, error) {
	a := &ancestry{parents: map[uint64]uint64{}, ends: map[uint64]side{}}
	for len(dirs) > 0 {
		var unread []uint64
		for _, dir := range dirs {
			_, isKnown := a.parents[dir]
			switch {
			case isKnown:
			case r.skipped[dir] || r.isGivenUp(dir):
				a.ends[dir] = outside
			case dir == r.top.Attr.Inode:
				a.ends[dir] = inside
			case dir == meta.Root:
				a.ends[dir] = outside
			default:
				a.parents[dir] = 0
				unread = append(unread, dir)
			}
		}
		parents, failures := make([]uint64, len(unread)), make([]error, len(unread))
		err := forEach(unread, func(i int, dir uint64) error {
			reply, err := r.Bulk.Do(r.ctx, &meta.Request{Op: meta.OpStat, At: dir})
			if err == nil {
				parents[i] = reply.Attr.Parent
			}
			failures[i] = err
			return unlessOutOfReach(err)
		})
		if err != nil {
			return nil, err
		}
		dirs = nil
		for i, dir := range unread {
			a.parents[dir] = parents[i]
			switch {
			case parents[i] != 0:
				dirs = append(dirs, parents[i])
			case failures[i] == nil || errors.Is(failures[i], meta.NotFound):
				a.ends[dir] = removed
			default:
				a.ends[dir] = outside
			}
		}
	}
	return a, nil
}

// wayFrom returns a directory and those above it. Moves between the reads can make them a circle, so their number is bounded.
func (a *ancestry) wayFrom(dir uint64) []uint64 {
	way := []uint64{dir}
	for a.parents[dir] != 0 && len(way) <= len(a.parents) {
		dir = a.parents[dir]
		way = append(way, dir)
	}
	return way
}

func (a *ancestry) sideOf(dir uint64) side {
	way := a.wayFrom(dir)
	return a.ends[way[len(way)-1]]
}
