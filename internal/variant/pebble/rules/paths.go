package rules

import (
	"time"

	"ledgerline/internal/variant/pebble/layout"
	"ledgerline/meta"
)

func secondOf(wallTime int64) uint64 { return uint64(wallTime) / uint64(time.Second) }

// isAnchored reports whether a retention beneath a directory keeps it from moving (§19.2).
func (r *request) isAnchored(directory *layout.Node) bool {
	now := secondOf(r.Now)
	return directory.ComplianceSecond > now || directory.GovernanceSecond > now && !r.overrides()
}

// anchor anchors a way for an inode whose retention is as the write leaves it.
func (r *request) anchor(i *inode, w way) {
	mode := i.Retention.Mode
	if !r.hasRules5() || i.IsMember || mode == 0 || i.Retention.Until <= r.Now {
		return
	}
	second := secondOf(i.Retention.Until) + 1
	for ; len(w) > 1 && !r.overworked; w = w[:len(w)-1] {
		// The shape is asked first, since reading the whole node conflicts with every neighbour.
		shape := w.last().part(layout.HasAnchor)
		if *shape.SecondFor(mode) >= second {
			continue
		}
		r.amend(w, func(directory *layout.Node) {
			// A Link may have raised it already, on its other way.
			if *directory.SecondFor(mode) < second {
				*directory.SecondFor(mode) = second
				r.raised++
			}
		})
		r.overworked = !r.heavy && r.raised > meta.LightAnchors
	}
}

// pinPath pins the way of an inode that has a hold, unless one of its ways is pinned already.
func (r *request) pinPath(i *inode) {
	if r.hasRules5() && !i.IsMember && len(i.way) > 0 && i.PinnedDirectory == 0 {
		i.PinnedDirectory = i.way.directory()
		r.pin(i.way, +1)
	}
}

// unpinPath undoes pinPath, which may have come to a shared file by another place.
func (r *request) unpinPath(i *inode) {
	if i.PinnedDirectory == 0 {
		return
	}
	w := i.way
	if w.directory() != i.PinnedDirectory {
		w = r.wayInto(i.PinnedDirectory, meta.MaxSteps)
		r.Expect(w != nil)
	}
	i.PinnedDirectory = 0
	r.pin(w, -1)
}
