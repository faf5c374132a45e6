package rules

import (
	"slices"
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
type raising []rise

// rise has the seconds that a directory is raised to, or 0 for one that stays.
type rise struct {
	directory *directory
	to        anchor
}

func (r *raising) reset() {
	clear(*r)
	*r = (*r)[:0]
}

// add lists a directory once, however often it is raised.
func (r *raising) add(d *directory, mode meta.RetainMode, second uint64) {
	i := slices.IndexFunc(*r, func(earlier rise) bool { return earlier.directory.inode == d.inode })
	if i < 0 {
		i = len(*r)
		*r = append(*r, rise{directory: d})
	}
	to := (*r)[i].to.secondFor(mode)
	*to = max(*to, second)
}

// protectWay is for Pin and Rename, since an override may move an inode with its retention, or with those beneath it.
func (w *writer) protectWay(n *node, along way) {
	w.anchorWay(n, along)
	if n.anchor.governance > secondOf(w.now) {
		w.anchorUntil(meta.Governance, n.anchor.governance, along)
	}
}

// anchorWay adds a way to the raising, for a node as the write leaves it.
// The seconds are read from the records, since ways do not know them and earlier writes of the run may have raised them.
func (w *writer) anchorWay(n *node, along way) {
	if n.membership != outside || !n.retention.lastsAt(w.now) {
		return
	}
	w.anchorUntil(n.retention.mode, secondOf(n.retention.until)+1, along)
}

// anchorUntil adds the directories of a way whose second for a mode is lower to the raising.
func (w *writer) anchorUntil(mode meta.RetainMode, second uint64, along way) {
	var above node
	for _, d := range along {
		if d.inode == meta.Root {
			continue
		}
		above.read(w.value(w.named(directories, d.place.name, d.place.directory)))
		if *above.anchor.secondFor(mode) < second {
			w.raising.add(d, mode, second)
		}
	}
}

func (w *writer) raise() {
	for _, r := range w.raising {
		w.amend(r.directory, func(n *node) {
			n.anchor.governance = max(n.anchor.governance, r.to.governance)
			n.anchor.compliance = max(n.anchor.compliance, r.to.compliance)
		})
	}
}
