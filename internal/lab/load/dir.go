package load

import (
	"sync/atomic"

	"ledgerline/internal/lab/naming"
	"ledgerline/meta"
)

// dirID numbers the directories. The first few are the top-level ones.
type dirID uint32

func (id dirID) isVolume() bool { return id < volumeCount }

// A dir is what the generator knows of a directory. It keeps its volume and its
// depth through every rename, so no two renames can make a cycle.
type dir struct {
	inode atomic.Uint64 // 0 unless it exists
	// place holds the parent above the turn of the name. During a rename it is
	// the place asked for.
	place atomic.Uint64
	// settled is the tick at which it was last made, renamed or removed, and
	// never while one of those is in flight.
	settled atomic.Uint32

	changing atomic.Int32  // writes to its entries that are in flight
	changed  atomic.Uint64 // the tick at which one last ended
	entries  atomic.Int32  // as acknowledged

	depth  uint16
	volume uint8
}

func (ns *Namespace) dir(id dirID) *dir {
	if ns.sown.hasDir(id) {
		return ns.sown.dir(id)
	}
	return ns.dirs.at(uint32(id))
}

// addDir makes a record for a directory that does not exist yet.
func (ns *Namespace) addDir(parent dirID) dirID {
	id := dirID(ns.dirs.extend(1))
	d := ns.dir(id)
	d.depth, d.volume = ns.dir(parent).depth+1, ns.dir(parent).volume
	d.moveTo(place{dir: parent})
	return id
}

func (ns *Namespace) dirPlace(id dirID) place {
	packed := ns.dir(id).place.Load()
	return place{dirID(packed >> 16), naming.Make(naming.Dir, uint32(id), uint16(packed))}
}

func (d *dir) moveTo(p place) { d.place.Store(uint64(p.dir)<<16 | uint64(p.name.Turn())) }

func (d *dir) quietSince(t tick) bool { return tick(d.settled.Load()) < t }

// beginChange announces a write to the entries of a directory.
func (ns *Namespace) beginChange(id dirID) { ns.dir(id).changing.Add(1) }

// endChange takes the outcome of a write that would add so many entries.
func (ns *Namespace) endChange(id dirID, code meta.Code, added int32) {
	if code == meta.OutcomeUnknown {
		return
	}
	// In this order, whoever sees the new count also sees that it has changed.
	d := ns.dir(id)
	if code == meta.OK {
		d.entries.Add(added)
	}
	raise(&d.changed, uint64(ns.now()))
	d.changing.Add(-1)
}

// checkPathFailure judges a voted error from a request whose paths led through
// these directories. Only a race with the rename of one excuses it.
func (ns *Namespace) checkPathFailure(code meta.Code, sent tick, dirs ...dirID) error {
	for _, id := range dirs {
		for ; code == meta.NotFound && !id.isVolume(); id = ns.dirPlace(id).dir {
			if !ns.dir(id).quietSince(sent) {
				return nil
			}
		}
	}
	return unexpected(code)
}
