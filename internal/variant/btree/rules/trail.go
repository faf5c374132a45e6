package rules

import (
	"bytes"

	"ledgerline/meta"
)

// This file adds a write's events to its task's trail, in the form of the audit log (§22).

// order adds the event of an operator's write that has no place.
func (b *bill) order(inode uint64) {
	b.events = append(b.events, event{kind: meta.EventOrdered, inode: inode, isPlaceless: true})
}

// closingEvent is for a file that is about to be stamped.
func closingEvent(file *inode) event {
	return event{kind: meta.EventClosed, inode: file.number, former: file.record, isPlaceless: true}
}

// recordAnswer is called once a write has had all its effects.
func (t *task) recordAnswer(code meta.Code) {
	switch code {
	case meta.OK:
		for i := range t.bill.events {
			if !t.bill.events[i].isEcho {
				t.record(&t.bill.events[i], code)
			}
		}
	case meta.AccessDenied, meta.NotPermitted, meta.Retained:
		if t.isAudited() {
			t.recordRefusal(code)
		}
	}
}

// recordRefusal searches again, which finds the same, since a refused write has changed nothing.
func (t *task) recordRefusal(code meta.Code) {
	switch t.Op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir, meta.OpRename:
		isLocated := t.recordRefusedPlace(code, t.At, t.Path)
		if isLocated && t.Op == meta.OpRename {
			t.recordRefusedPlace(code, t.ToAt, t.ToPath)
		}
	default:
		i, finding := t.subject()
		if finding == meta.OK {
			t.record(new(eventOf(meta.EventRefused, i)), code)
		} else {
			t.recordBarred(code, t.At, t.Path)
		}
	}
}

func (t *task) recordRefusedPlace(code meta.Code, at uint64, path string) (isLocated bool) {
	p, finding := t.locate(at, path)
	if finding != meta.OK {
		t.recordBarred(code, at, path)
		return false
	}
	refusal := event{kind: meta.EventRefused, way: p.way, name: p.name}
	if p.entry != nil {
		refusal.inode = p.entry.number
	}
	t.record(&refusal, code)
	return true
}

func (t *task) recordBarred(code meta.Code, at uint64, path string) {
	e, start := t.beginRecord(meta.EventBarred, code)
	t.trail = e.uint(0).uint(0).uint(at).string(path[:min(len(path), meta.MaxEventPath)]).withLength(start)
}

// beginRecord returns the trail with an event as far as its text, and where that event starts.
func (t *task) beginRecord(kind meta.EventKind, code meta.Code) (e encoder, start int) {
	flags := t.Flags
	if t.Call == &noCall {
		flags = 0
	}
	e = t.trail.byte(0)
	start = len(e)
	e = e.byte(byte(kind)).byte(byte(t.Op)).byte(byte(code)).uint(uint64(flags)).uint(t.number)
	return e.string(t.Caller.Name).id(t.Caller.UID).particulars(t.auditParticulars()), start
}

func (t *task) record(ev *event, code meta.Code) {
	var former node
	if ev.former != nil && ev.kind < meta.EventOrdered {
		former.decode(ev.former)
	}
	e, start := t.beginRecord(ev.kind, code)
	e = e.uint(ev.inode).uint(bit(former.version, !former.isDirectory()))
	if ev.isPlaceless {
		e = e.uint(0).string("")
	} else {
		e = e.uint(ev.home()).byte(0)
		e = ev.appendPath(e, 0).withLength(len(e))
	}
	switch ev.kind {
	case meta.EventRemoved:
		e = e.image(&former, t.now).string("")
	case meta.EventCreated, meta.EventMovedTo, meta.EventOpened, meta.EventChanged:
		e = e.image(&ev.subject.node, t.now)
		if ev.kind == meta.EventChanged && !bytes.Equal(former.digest, ev.subject.digest) {
			digest := former.fullDigest()
			e = e.bytes(digest[:])
		} else {
			e = e.string("")
		}
	}
	t.trail = e.withLength(start)
}

// image appends one as far as its digest.
func (e encoder) image(n *node, now int64) encoder {
	e = e.byte(byte(n.kind)).id(n.mode).id(n.uid).id(n.gid)
	if n.isDirectory() {
		e = e.uint(0).int(0)
	} else {
		e = e.uint(n.size).int(n.mtime - now)
	}
	return e.byte(byte(n.retention.mode)).int(n.retention.until).bytes(n.digest)
}

func (t *task) auditParticulars() particulars {
	switch t.Op {
	case meta.OpSymlink:
		return particulars{text: t.Value}
	case meta.OpOpen:
		return particulars{detail: uint64(t.Access)}
	case meta.OpSetQuota, meta.OpSetUsage:
		return particulars{detail: t.Files, term: int64(t.Size)}
	case meta.OpSetShares:
		return particulars{detail: uint64(t.Limit), text: t.Name}
	case meta.OpRevoke:
		return particulars{text: t.Name}
	case meta.OpSetLongestTerm:
		return particulars{term: int64(t.Period)}
	case meta.OpDropTrash:
		return particulars{detail: t.HintAt, text: t.HintName}
	case meta.OpSetGauge, meta.OpSetAudit:
		return particulars{detail: uint64(t.Mode), term: int64(t.Size)}
	case meta.OpTrimAudit:
		return particulars{detail: t.Cursor}
	}
	return t.feedParticulars()
}
