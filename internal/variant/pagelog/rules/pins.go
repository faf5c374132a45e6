package rules

import "ledgerline/meta"

// A hold pins the ways to an inode's parents (§11). Where the reach is too wide, a write pins or unpins only one, which bounds its work.

// nearWay returns the near way into a directory. It is valid until the next search or climb.
func (r *reader) nearWay(directory uint64) way {
	r.climb(r.directoryNumbered(directory), meta.MaxSteps)
	return r.path
}

// parentFrom returns a file's lowest parent that is not below a number, or 0.
func (r *reader) parentFrom(inode, lowest uint64) uint64 {
	_, end := r.under(backlinks, inode)
	backlink := r.first(r.key(backlinks, inode, lowest), end).Key
	if backlink == "" {
		return 0
	}
	return placeIn(backlink).directory
}

// parentAfter returns the next in the ring of a file's parents.
func (r *reader) parentAfter(inode, parent uint64) uint64 {
	next := r.parentFrom(inode, parent+1)
	if next == 0 {
		return r.parentFrom(inode, 0)
	}
	return next
}

// beginPins pins the parent at the end of a held inode's way, unless it has pinned one. Like the four below, it leaves the node to be saved.
func (w *writer) beginPins(n *node, along way) {
	if n.holds == "" || len(along) == 0 || n.membership != outside || n.anchor.firstPinned != 0 {
		return
	}
	w.pin(along, 1)
	n.anchor.firstPinned = along.last().inode
	n.anchor.lastPinned = n.anchor.firstPinned
}

// pinReach pins the parents that are left, if the reach has their ways.
func (w *writer) pinReach(f *found) {
	a := &f.anchor
	for _, into := range f.reach.ringFrom(a.lastPinned + 1) {
		if into.last().inode == a.firstPinned {
			return
		}
		w.pin(into, 1)
		a.lastPinned = into.last().inode
	}
}

// unpinAll is for an inode that has pinned only one parent, or whose reach has their ways.
func (w *writer) unpinAll(f *found) {
	a := &f.anchor
	for _, into := range f.reach.ringFrom(a.firstPinned) {
		a.firstPinned = into.last().inode
		if a.firstPinned == a.lastPinned {
			break
		}
		w.pin(into, -1)
	}
	w.unpinFirst(f)
}

// pinNext pins one more parent, if the pins have begun and any is left.
func (w *writer) pinNext(f *found) {
	a := &f.anchor
	if a.firstPinned == 0 {
		return
	}
	next := w.parentAfter(f.inode, a.lastPinned)
	if next != a.firstPinned {
		w.pin(w.nearWay(next), 1)
		a.lastPinned = next
	}
}

func (w *writer) unpinFirst(f *found) {
	a := &f.anchor
	w.pin(w.nearWay(a.firstPinned), -1)
	if a.firstPinned != a.lastPinned {
		a.firstPinned = w.parentAfter(f.inode, a.firstPinned)
		return
	}
	a.firstPinned = 0
	a.lastPinned = 0
}

// appendPinFrom tells the gateway to go on with a Pin.
func appendPinFrom(dst []byte, cursor uint64) []byte {
	return appendNumber(append(dst, tagMore), tagCursor, cursor)
}

// emitLock is for Retain and Hold.
func (w *writer) emitLock(dst []byte, c *meta.Call, f *found, number uint64) ([]byte, meta.Code) {
	dst, refusal := w.emitChange(dst, c, f, number, false)
	if refusal == meta.OK && f.reach.isTooWide() {
		dst = appendPinFrom(dst, 1)
	}
	return dst, refusal
}

// unholdCursor keeps an Unhold that is sent again from lifting a later hold.
func (n *node) unholdCursor() uint64 { return n.holdNumber + 1 }

// isFurtherUnhold reports whether a write is an Unhold that may continue a retry record, and is done if its hold is gone.
func isFurtherUnhold(c *meta.Call) bool {
	return c.Op == meta.OpUnhold && c.Cursor != 0
}

// emitUnhold keeps the only hold for as long as it pins more than one parent of a reach that is too wide.
func (w *writer) emitUnhold(dst []byte, c *meta.Call, f *found, number uint64) ([]byte, meta.Code) {
	_, has := f.holds.find(c.Name, holdWidth)
	if !has {
		return w.appendAttr(dst, c, f), meta.OK
	}
	if f.holds.count() > 1 || f.anchor.firstPinned == f.anchor.lastPinned || !f.reach.isTooWide() {
		return w.emitChange(dst, c, f, number, false)
	}
	refusal := w.settle(c, toll{}, 0)
	if refusal != meta.OK {
		return dst, refusal
	}
	w.unpinFirst(f)
	w.save(f)
	dst = append(w.appendAttr(dst, c, f), tagMore)
	return appendNumber(dst, tagCursor, f.unholdCursor()), meta.OK
}

// emitPin need not settle, since a Pin is heavy and neither announces nor charges anything.
func (w *writer) emitPin(dst []byte, c *meta.Call, f *found) []byte {
	if c.Cursor != 0 {
		return w.emitFurtherPin(dst, c)
	}
	w.protectWay(&f.node, f.way)
	w.raise()
	w.beginPins(&f.node, f.way)
	w.save(f)
	if f.links > 1 {
		return appendPinFrom(dst, 1)
	}
	return dst
}

func (w *writer) emitFurtherPin(dst []byte, c *meta.Call) []byte {
	var f found
	if !w.load(&f, w.key(sharedFiles, c.At)) {
		return dst
	}
	parent := w.parentFrom(f.inode, c.Cursor)
	if parent == 0 {
		return dst
	}
	w.anchorWay(&f.node, w.nearWay(parent))
	w.raise()
	// A Pin that follows a Retain must put back no pin of a hold that is being lifted.
	if c.RetainMode == 0 {
		w.pinNext(&f)
	}
	w.save(&f)
	return appendPinFrom(dst, parent+1)
}
