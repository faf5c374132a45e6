package rules

import "ledgerline/meta"

// This file says whether one write can protect all the paths of a file (§11).

// A reach has the near way into each parent of a file with several links, or none if it is too wide.
type reach struct {
	ways      []way
	isTooWide bool
}

// countReach gives up at the most steps that the request may take. It meets one link in each parent, however many that has.
func (t *task) countReach(file *inode) reach {
	const linksAPage = 32
	steps := t.spreadLimit()
	wanted := int(min(file.links, linksAPage))
	var r reach
	for c := t.scan(t.backlinkKey(file.number, 0, ""), wanted); !c.isDone(); {
		parent, _ := c.place()
		var w way
		if steps < meta.MaxSteps {
			w = t.wayInto(parent, steps)
		} else {
			w = t.nearWayInto(parent)
		}
		if w == nil {
			return reach{isTooWide: true}
		}
		steps -= len(w)
		r.ways = append(r.ways, w)
		c.skipTo(t.backlinkKey(file.number, parent+1, ""), wanted)
	}
	return r
}

// spreadLimit is the most steps that a request may take to a file's other links.
func (t *task) spreadLimit() int {
	if t.isLight() {
		return meta.LightSteps
	}
	return meta.MaxSpread
}

// reachOf refuses a light request whose subject's reach is too much for it.
func (t *task) reachOf(i *inode) (reach, meta.Code) {
	if i.links <= 1 {
		return reach{}, meta.OK
	}
	r := t.countReach(i)
	if r.isTooWide && t.isLight() {
		return r, meta.NeedsHeavy
	}
	return r, meta.OK
}

// reachToLock is reachOf for a write that makes a lock, which may leave paths to Pin only if an operator says so.
func (t *task) reachToLock(i *inode) (reach, meta.Code) {
	r, code := t.reachOf(i)
	isAccepted := t.isOperator() && t.has(meta.Stepwise)
	if code == meta.OK && r.isTooWide && !isAccepted {
		return r, meta.TooManyLinks
	}
	return r, code
}

// onReach declares the directories above a file's links.
func (f footprint) onReach(i *inode) {
	if f.stage != preparing || i.links <= 1 {
		return
	}
	for _, w := range f.countReach(i).ways {
		f.onWay(w)
	}
}
