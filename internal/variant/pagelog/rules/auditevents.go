package rules

import (
	"cmp"

	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// A write's audit events (§22) are recorded once nothing can refuse it, and before its effects, so none is ever taken back.

// begin appends an event as far as its text.
func (l *auditLog) begin(kind meta.EventKind, c *meta.Call, code meta.Code, number uint64) {
	dst := appendUints(append(l.events, byte(kind), byte(c.Op), byte(code)), uint64(c.Flags), number)
	d := auditedDetails(c)
	dst = appendUints(text.AppendString(dst, c.Caller.Name), uint64(c.Caller.UID), d.detail)
	l.events = text.AppendString(text.AppendInt(dst, d.term), d.text)
}

func (l *auditLog) end() { l.ends = append(l.ends, len(l.events)) }

func auditedDetails(c *meta.Call) details {
	switch c.Op {
	case meta.OpSymlink:
		return details{text: c.Value}
	case meta.OpOpen:
		return details{detail: uint64(c.Access)}
	case meta.OpSetQuota, meta.OpSetUsage:
		return details{detail: c.Files, term: int64(c.Size)}
	case meta.OpSetShares:
		return details{detail: uint64(c.Limit), text: c.Name}
	case meta.OpRevoke:
		return details{text: c.Name}
	case meta.OpSetLongestTerm:
		return details{term: int64(c.Period)}
	case meta.OpDropTrash:
		return details{detail: c.HintAt, text: c.HintName}
	case meta.OpSetGauge, meta.OpSetAudit:
		return details{detail: uint64(c.Mode), term: int64(c.Size)}
	case meta.OpTrimAudit:
		return details{detail: c.Cursor}
	}
	return detailsOf(c)
}

// about appends the rest of an event but its image. It has the place of at, or none if that is nil, empty or an orphan.
func (l *auditLog) about(inode, formerVersion uint64, at *found) {
	dst := appendUints(l.events, inode, formerVersion)
	if at == nil || at.key == "" || at.isOrphan() {
		l.events = append(dst, 0, 0)
		return
	}
	dst = append(text.AppendUint(dst, cmp.Or(at.place.directory, meta.Root)), 0)
	l.events = prefixLength(appendEventPath(dst, at.way, at.place), len(dst))
}

func (l *auditLog) image(n *node, formerDigest string, now int64) {
	size, age := n.size, n.mtime-now
	if n.isDirectory() {
		size, age = 0, 0
	}
	dst := appendUints(append(l.events, byte(n.kind)), uint64(n.mode), uint64(n.uid), uint64(n.gid), size)
	dst = n.retention.appendTo(text.AppendInt(dst, age))
	l.events = text.AppendString(text.AppendString(dst, n.digest), formerDigest)
}

var zeroDigest = string(make([]byte, len(meta.Digest{})))

// record records an event of the kinds 1 to 7, given an inode's node before the write and as the event shows it.
func (w *writer) record(kind meta.EventKind, c *meta.Call, number uint64, before, shown *node, at *found) {
	l := &w.audit
	if !l.isOn() {
		return
	}
	l.begin(kind, c, meta.OK, number)
	isNew := before.inode == number
	l.about(before.inode, bit(before.version, !isNew && !before.isDirectory()), at)
	var formerDigest string
	if before.digest != shown.digest {
		formerDigest = cmp.Or(before.digest, zeroDigest)
	}
	if kind != meta.EventMovedFrom && kind != meta.EventClosed {
		l.image(shown, formerDigest, w.now)
	}
	l.end()
}

// recordMoving records the two events of an inode that a Rename moves.
func (w *writer) recordMoving(c *meta.Call, number uint64, from, to *found) {
	w.record(meta.EventMovedFrom, c, number, &from.node, &from.node, from)
	w.record(meta.EventMovedTo, c, number, &from.node, &from.node, to)
}

// byPurge stands for the request in the purge's events.
var byPurge meta.Call

// recordOrder is for a write that only operators may make, and that changes no inode.
func (w *writer) recordOrder(c *meta.Call, number, inode uint64, at *found) {
	l := &w.audit
	recorded := l.isOn()
	switch c.Op {
	case meta.OpSetAudit:
		recorded = true
	case meta.OpTrimAudit:
		recorded = c.Flags&meta.Override != 0
	case meta.OpSetGauge:
		recorded = recorded && c.Mode != meta.GaugeRoom
	}
	if recorded {
		l.begin(meta.EventOrdered, c, meta.OK, number)
		l.about(inode, 0, at)
		l.end()
	}
}

// recordRefusal is for any write that is refused.
func (w *writer) recordRefusal(i int, answer meta.Code) {
	r := &w.run
	c := &r.calls[i]
	forbidden := answer == meta.AccessDenied || answer == meta.NotPermitted || answer == meta.Retained
	if !forbidden || !r.admissions[i].runs() || !w.audit.audits(c) {
		return
	}
	w.audit.refused(c, answer, r.number(i), &r.subjects[i], place{c.At, c.Path})
	if c.Op == meta.OpRename && r.subjects[i].refusal == meta.OK {
		w.audit.refused(c, answer, r.number(i), &r.targets[i], place{c.ToAt, c.ToPath})
	}
}

// refused is given what one of a write's paths led to, and how the write asked for it.
func (l *auditLog) refused(c *meta.Call, answer meta.Code, number uint64, f *found, asked place) {
	if f.refusal == meta.OK {
		l.begin(meta.EventRefused, c, answer, number)
		l.about(f.inode, 0, f)
	} else {
		l.begin(meta.EventBarred, c, answer, number)
		asked.name = asked.name[:min(len(asked.name), meta.MaxEventPath)]
		l.events = asked.appendTo(append(l.events, 0, 0))
	}
	l.end()
}
