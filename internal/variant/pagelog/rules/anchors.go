package rules

import (
	"time"

	"ledgerline/meta"
)

// anchor is the parts of a node that protect paths outside vaults (§11).
type anchor struct {
	// A directory stays where it is until these seconds, for the sake of the retentions beneath it.
	governance, compliance uint64
	// A hold has pinned the ring of parents from firstPinned round to lastPinned. Both are 0, or neither is.
	firstPinned, lastPinned uint64
	draft                   bool
}

func (a anchor) appendTo(dst []byte) []byte {
	return append(appendUints(dst, a.governance, a.compliance, a.firstPinned), byte(bit(1, a.draft)))
}

func secondOf(t int64) uint64 { return uint64(t) / uint64(time.Second) }

func (a *anchor) secondFor(mode meta.RetainMode) *uint64 {
	if mode == meta.Governance {
		return &a.governance
	}
	return &a.compliance
}

// holdsAt reports whether a directory's seconds protect it from moving.
func (a *anchor) holdsAt(now int64, c *meta.Call) bool {
	return a.compliance > secondOf(now) || a.governance > secondOf(now) && !overridesGovernance(c)
}

// raising is the directories whose anchors a write raises. Like the post, it is drawn up first because its size can refuse the write.
type raising struct {
	directories []*directory
	mode        meta.RetainMode
	second      uint64
}

func (r *raising) reset() {
	clear(r.directories)
	r.directories = r.directories[:0]
}

// anchorWay adds a way to the raising, for a node as the write leaves it. A write anchors for one node only.
// The seconds are read from the records, since ways do not know them and earlier writes of the run may have raised them.
func (w *writer) anchorWay(n *node, along way) {
	if n.membership != outside || n.retention.mode == 0 || n.retention.until <= w.now {
		return
	}
	w.anchorUntil(n.retention.mode, secondOf(n.retention.until)+1, along)
}

// anchorUntil adds the directories of a way whose second for a mode is lower to the raising.
func (w *writer) anchorUntil(mode meta.RetainMode, second uint64, along way) {
	r := &w.raising
	r.mode = mode
	r.second = second
	earlier := way(r.directories)
	var above node
	for _, d := range along {
		if d.inode == meta.Root {
			continue
		}
		above.read(w.value(w.named(directories, d.place.name, d.place.directory)))
		if *above.anchor.secondFor(r.mode) < r.second && !earlier.has(d.inode) {
			r.directories = append(r.directories, d)
		}
	}
}

func (w *writer) raise() {
	r := &w.raising
	for _, d := range r.directories {
		w.amend(d, func(n *node) { *n.anchor.secondFor(r.mode) = r.second })
	}
}
