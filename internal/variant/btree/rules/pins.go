package rules

import "ledgerline/meta"

// This file keeps the directories above a hold from moving, and has the write
// that extends a lock to a file's other paths, one parent at a time (§11).

// parentFrom returns a file's lowest parent that is not below a number, or 0.
func (t *task) parentFrom(file *inode, lowest uint64) uint64 {
	c := t.scan(t.backlinkKey(file.number, lowest, ""), 1)
	if c.isDone() {
		return 0
	}
	parent, _ := c.place()
	return parent
}

// parentAfter goes one step round the ring of a file's parents.
func (t *task) parentAfter(file *inode, parent uint64) uint64 {
	next := t.parentFrom(file, parent+1)
	if next == 0 {
		return t.parentFrom(file, 0)
	}
	return next
}

// nextToPin returns the parent at which a shared file's pins go on, or 0 if they have not begun or are complete.
func (t *task) nextToPin(file *inode) uint64 {
	if file.firstPinned == 0 {
		return 0
	}
	next := t.parentAfter(file, file.lastPinned)
	if next == file.firstPinned {
		return 0
	}
	return next
}

// pinLast adds the last directory of a way to those that an inode has pinned. The caller saves the inode.
func (t *task) pinLast(i *inode, w way) {
	i.lastPinned = w.last().number
	t.alterWay(w, 0, func(directory *inode) { directory.pins++ })
}

// beginPins pins the directory by which a held inode came, unless it has pinned any. The caller saves the inode.
func (t *task) beginPins(i *inode) {
	if i.holds.count > 0 && !i.isMember && i.directory != 0 && i.firstPinned == 0 {
		i.firstPinned = i.directory
		t.pinLast(i, i.way)
	}
}

// unpinFirst unpins the first of the parents that an inode has pinned, if there is one. The caller saves the inode.
func (t *task) unpinFirst(i *inode) {
	if i.firstPinned == 0 {
		return
	}
	t.alterWay(t.nearWayInto(i.firstPinned), 0, func(directory *inode) { directory.pins-- })
	if i.firstPinned == i.lastPinned {
		i.firstPinned = 0
		i.lastPinned = 0
	} else {
		i.firstPinned = t.parentAfter(i, i.firstPinned)
	}
}

// completePins pins the parents that a held file has left, unless its reach is too wide. The caller saves the file.
func (t *task) completePins(file *inode, r reach) {
	for range r.ways {
		next := t.nextToPin(file)
		if next == 0 {
			return
		}
		t.pinLast(file, t.nearWayInto(next))
	}
}

// unpinRest unpins all that an inode has pinned, which is at most one parent if the reach has no ways. The caller saves the inode.
func (t *task) unpinRest(i *inode, r reach) {
	for range max(len(r.ways), 1) {
		t.unpinFirst(i)
	}
}

// replyPinFrom says in the reply that Pin must visit a file's parents.
func (t *task) replyPinFrom(parent uint64) {
	t.reply = t.reply.byte(moreSection).byte(cursorSection).uint(parent)
}

type pin struct{}

func (op pin) declare(f footprint) {
	f.slowTo(byItself)
	if f.stage != preparing || !f.isOperator() {
		return
	}
	if f.Cursor == 0 {
		i := f.onSubject()
		if i != nil {
			f.onWay(i.way)
		}
		return
	}
	_, toAnchor, toPin := op.nextWays(f.task)
	f.onWay(toAnchor)
	f.onWay(toPin)
}

func (op pin) run(t *task) meta.Code {
	switch {
	case !t.isOperator():
		return meta.NotPermitted
	case t.Cursor == 0:
		return op.begin(t)
	}
	file, toAnchor, toPin := op.nextWays(t)
	if file == nil {
		return meta.OK
	}
	// The bill needs no approval, since the write is heavy and has no other cost.
	t.billAnchors(file, file.retention, toAnchor)
	t.raiseAnchors()
	if toPin != nil {
		t.pinLast(file, toPin)
		t.save(file)
	}
	t.replyPinFrom(toAnchor.last().number + 1)
	return meta.OK
}

func (pin) begin(t *task) meta.Code {
	i, code := t.guardedSubject()
	if code != meta.OK {
		return code
	}
	t.billCarried(i, i.retention, i.way)
	t.raiseAnchors()
	t.beginPins(i)
	t.save(i)
	if i.links > 1 {
		t.replyPinFrom(1)
	}
	return meta.OK
}

// nextWays returns the work of a Pin that has a cursor. The file is nil if there is none, and toPin if it only anchors.
func (pin) nextWays(t *task) (file *inode, toAnchor, toPin way) {
	file = t.inodeAt(sharedTable, t.At, "")
	if file == nil {
		return nil, nil, nil
	}
	parent := t.parentFrom(file, t.Cursor)
	if parent == 0 {
		return nil, nil, nil
	}
	next := t.nextToPin(file)
	if next != 0 && t.RetainMode == 0 {
		toPin = t.nearWayInto(next)
	}
	return file, t.nearWayInto(parent), toPin
}
