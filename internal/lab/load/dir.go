package load

import (
	"errors"
	"fmt"
	"sync/atomic"

	"ledgerline/meta"
)

// dirID numbers the directories. The first few are the top-level ones.
type dirID uint32

const dirMode = 0o755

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

func (ns *Namespace) dir(id dirID) *dir { return ns.dirs.at(uint32(id)) }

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
	return place{dirID(packed >> 16), makeName(dirName, uint32(id), uint16(packed))}
}

func (d *dir) moveTo(p place) { d.place.Store(uint64(p.dir)<<16 | uint64(p.name.turn())) }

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

// checkPage judges one page of a listing: its order, its length, and that every
// entry belongs there and has the right attributes.
func (ns *Namespace) checkPage(id dirID, request *meta.Request, reply *meta.Reply, sent tick) error {
	previous, count := request.Name, 0
	for text, attr := range reply.Page.All() {
		if text <= previous {
			return fmt.Errorf("lists %q after %q", text, previous)
		}
		if err := ns.checkEntry(id, text, attr, sent); err != nil {
			return fmt.Errorf("lists %q, which %w", text, err)
		}
		previous = text
		count++
	}
	if count != reply.Page.Len || count > int(request.Limit) || reply.More && count == 0 {
		return fmt.Errorf("has %d readable entries of %d, for a limit of %d", count, reply.Page.Len, request.Limit)
	}
	return nil
}

// checkCount judges a listing that found so many entries from its start, and
// perhaps more. Each write that is in flight may have added or removed one.
func (ns *Namespace) checkCount(id dirID, count int, more bool, sent tick) error {
	d := ns.dir(id)
	entries := int(d.entries.Load())
	slack := int(d.changing.Load())
	if tick(d.changed.Load()) >= sent {
		return nil
	}
	if more {
		count++
	}
	if count > entries+slack || !more && count < entries-slack {
		return fmt.Errorf("lists %d entries, not %d", count, entries)
	}
	return nil
}

var (
	errStranger  = errors.New("nobody created")
	errMisplaced = errors.New("was refused, removed or renamed")
)

func (ns *Namespace) checkEntry(in dirID, text string, attr *meta.Attr, sent tick) error {
	n, genuine := ns.parseName(text)
	switch {
	case genuine && n.kind() == dirName && n.owner() < ns.dirs.len():
		return ns.checkDirEntry(place{in, n}, attr, sent)
	case !genuine || n.kind() == dirName || n.kind() == missingName || n.owner() >= ns.files.len():
		return errStranger
	}
	id := fileID(n.owner())
	if n.kind() == fileName {
		f := ns.lock(id)
		misplaced := f.quietSince(sent) && (f.state == absent || f.place(id) != place{in, n})
		ns.unlock(id)
		if misplaced {
			return errMisplaced
		}
	}
	return ns.checkAttr(subject{id: id, sent: sent}, attr)
}

func (ns *Namespace) checkDirEntry(at place, attr *meta.Attr, sent tick) error {
	id := dirID(at.name.owner())
	inode, known := ns.dir(id).inode.Load(), ns.dirPlace(id)
	switch {
	case attr.Type != meta.TypeDirectory:
		return errors.New("should be a directory")
	case !ns.dir(id).quietSince(sent):
		return nil
	case inode == 0 || known != at:
		return errMisplaced
	case attr.Inode != inode:
		return fmt.Errorf("has inode %d, not %d", attr.Inode, inode)
	}
	return nil
}
