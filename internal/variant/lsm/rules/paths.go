package rules

import (
	"slices"
	"time"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

func secondOf(wallTime int64) uint64 { return uint64(wallTime) / uint64(time.Second) }

// isAnchored reports whether a retention beneath a directory keeps it from moving (§11).
func (r *request) isAnchored(directory *layout.Node) bool {
	now := secondOf(r.Now)
	return directory.ComplianceSecond > now || directory.GovernanceSecond > now && !r.overrides()
}

// anchor anchors a way for an inode whose retention is as the write leaves it.
func (r *request) anchor(i *inode, w way) {
	if !i.IsMember && r.lasts(i.Retention) {
		r.raise(w, i.Retention.Mode, secondOf(i.Retention.Until)+1)
	}
}

// raise brings a mode's second up to the given one in the directories of a way, but for the root.
func (r *request) raise(w way, mode meta.RetainMode, second uint64) {
	for ; len(w) > 1 && !r.overworked; w = w[:len(w)-1] {
		// The shape is asked first, since reading the whole node conflicts with every neighbour.
		shape := w.last().part(layout.HasAnchor)
		if *shape.SecondFor(mode) >= second {
			continue
		}
		r.amend(w, func(directory *layout.Node) {
			// The write may have raised it already, on its other way.
			if *directory.SecondFor(mode) < second {
				*directory.SecondFor(mode) = second
				r.countRaised(directory.Inode)
			}
		})
	}
}

func (r *request) countRaised(directory uint64) {
	if !r.heavy && !slices.Contains(r.raised, directory) {
		r.raised = append(r.raised, directory)
		r.overworked = r.overworked || len(r.raised) > meta.LightAnchors
	}
}

// protect anchors a way for an inode, and passes on its governance second: an override can move a directory from under the ones that its contents anchored.
func (r *request) protect(i *inode, w way) {
	r.anchor(i, w)
	if i.GovernanceSecond > secondOf(r.Now) {
		r.raise(w, meta.Governance, i.GovernanceSecond)
	}
}

// pin adds to the pins of every directory of a near way.
func (r *request) pin(w way, pins int) {
	for range len(w.near()) {
		r.amend(w, func(directory *layout.Node) { directory.Pins += uint64(pins) })
		w = w[:len(w)-1]
	}
}

// beginPins pins the way of an inode that has a hold, unless one of its ways is pinned already. The caller puts the node.
func (r *request) beginPins(i *inode) (begun bool) {
	if i.Holds.Count == 0 || i.IsMember || len(i.way) == 0 || i.FirstPinned != 0 {
		return false
	}
	i.FirstPinned = i.way.directory()
	i.LastPinned = i.FirstPinned
	r.pin(i.way, +1)
	return true
}

// unpinFirst unpins the first of an inode's pinned parents, if it has any. The caller puts the node.
func (r *request) unpinFirst(i *inode) {
	if i.FirstPinned == 0 {
		return
	}
	r.pin(r.anyWayInto(i.FirstPinned), -1)
	if i.FirstPinned == i.LastPinned {
		i.FirstPinned = 0
		i.LastPinned = 0
	} else {
		i.FirstPinned = r.parentAfter(i, i.FirstPinned)
	}
}

// parentFrom returns the lowest of a file's parents that is not below a number, or 0.
func (r *request) parentFrom(file *inode, lowest uint64) uint64 {
	// A walk from parent to parent finds the next few in what one read has brought.
	const batch = 16
	backlink := r.Scan(layout.Backlink(file.Inode, layout.Place{Directory: lowest}), batch)
	if !backlink.Valid() {
		return 0
	}
	return backlink.Key.Minor
}

// parentAfter returns the next in the ring of a file's parents.
func (r *request) parentAfter(file *inode, parent uint64) uint64 {
	next := r.parentFrom(file, parent+1)
	if next == 0 {
		next = r.parentFrom(file, 0)
	}
	r.Expect(next != 0)
	return next
}

// reach is what a lock has to protect of a file with several links (§11). It is zero for any other inode.
type reach struct {
	// ways has the way into each parent, unless they are too wide.
	ways      []way
	isTooWide bool
}

// weighReach finds an inode's reach, and refuses a light write for which that is too much. It stops at the limit, and seeks past the further links in each parent.
func (r *request) weighReach(i *inode) (found reach) {
	if i.Links <= 1 || r.refused() {
		return reach{}
	}
	left := r.spread()
	for parent := r.parentFrom(i, 0); parent != 0; parent = r.parentFrom(i, parent+1) {
		var w way
		if left < meta.MaxSteps {
			w = r.wayInto(parent, left)
		} else {
			w = r.anyWayInto(parent)
		}
		if w == nil {
			r.refuse(meta.NeedsHeavy, !r.heavy)
			return reach{isTooWide: true}
		}
		left -= len(w.near())
		found.ways = append(found.ways, w)
	}
	return found
}

// spread returns how many steps a write may take for the links of one file.
func (r *request) spread() int {
	if r.heavy {
		return meta.MaxSpread
	}
	return meta.LightSteps
}

// refuseStepwise refuses a lock that would show before all its paths are protected, unless an operator accepts that.
func (r *request) refuseStepwise(reach reach) {
	r.refuse(meta.TooManyLinks, reach.isTooWide && !(r.isOperator() && r.has(meta.Stepwise)))
}

// replyOtherPaths ends a reply with where Pin is to go on, if the subject has other links.
func (r *request) replyOtherPaths(subject *inode) {
	if subject.Links > 1 {
		r.replyMore()
		r.replyNumber(cursorTag, 1)
	}
}

// protectPath is Pin.
func (r *request) protectPath() {
	if r.Cursor != 0 {
		r.protectOtherPath()
		return
	}
	subject := r.guardedSubject()
	if subject == nil {
		return
	}
	r.protect(subject, subject.way)
	begun := r.beginPins(subject)
	if begun {
		r.putNode(subject)
	}
	r.replyOtherPaths(subject)
}

func (r *request) protectOtherPath() {
	node := r.Get(layout.SharedFiles.Of(r.At))
	if node == nil {
		return
	}
	file := r.newInode(node, place{})
	parent := r.parentFrom(file, r.Cursor)
	if parent == 0 {
		return
	}
	r.anchor(file, r.anyWayInto(parent))
	pinned := r.RetainMode == 0 && file.FirstPinned != 0 && r.pinNext(file)
	if pinned {
		r.putNode(file)
	}
	r.replyMore()
	r.replyNumber(cursorTag, parent+1)
}

// pinNext pins one more parent of a shared file whose pins have begun, unless the ring is closed. The caller puts the node.
func (r *request) pinNext(file *inode) (pinned bool) {
	next := r.parentAfter(file, file.LastPinned)
	if next == file.FirstPinned {
		return false
	}
	r.pin(r.anyWayInto(next), +1)
	file.LastPinned = next
	return true
}
