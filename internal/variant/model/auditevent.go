package model

import (
	"ledgerline/meta"
)

// auditEvent is what an event of the audit log (§22) says beyond its request.
type auditEvent struct {
	kind                 meta.EventKind
	code                 meta.Code
	inode, formerVersion uint64
	directory            uint64
	path                 string
	image                encoder
}

// eventAt begins an event at a place. The zero place is none.
func eventAt(kind meta.EventKind, p place) auditEvent {
	if p.directory == nil {
		return auditEvent{kind: kind}
	}
	return auditEvent{kind: kind, directory: p.directory.number, path: pathFrom(p.way(), p.name)}
}

func eventAbout(kind meta.EventKind, i *inode) auditEvent {
	e := eventAt(kind, i.place)
	e.inode = i.number
	e.directory = i.parent()
	return e
}

// record records an event of the kinds 1 to 7. It is given the inode with the event's place and with the
// node that it had before the write, and the node that the image shows, or nil if there is no image.
func (r *request) record(kind meta.EventKind, was *inode, shown *node) {
	e := eventAbout(kind, was)
	if !was.isDirectory() && was.number != r.number {
		e.formerVersion = was.version
	}
	if shown != nil {
		e.image = r.image(shown, was.digest)
	}
	r.recordEvent(e)
}

// recordClosing is called before the stamp.
func (r *request) recordClosing(file *inode) {
	r.record(meta.EventClosed, &inode{node: file.node}, nil)
}

func (s *state) image(n *node, formerDigest meta.Digest) encoder {
	size, age := n.size, n.mtime-s.now
	if n.isDirectory() {
		size, age = 0, 0
	}
	var digest, former string
	if n.digest != (meta.Digest{}) {
		digest = string(n.digest[:])
	}
	if formerDigest != n.digest {
		former = string(formerDigest[:])
	}
	e := encoder{}.byte(byte(n.kind)).id(n.mode).id(n.uid).id(n.gid).uint(size).int(age)
	return e.byte(byte(n.retention.mode)).int(n.retention.until).bytes(digest).bytes(former)
}

// recordOrder records an operator's write that has had its effects. DropTrash records itself.
func (r *request) recordOrder() {
	switch {
	case r.Op == meta.OpSetQuota || r.Op == meta.OpSetUsage:
		subject, _ := r.subject()
		r.recordEvent(eventAbout(meta.EventOrdered, subject))
	case r.Op == meta.OpSetShares, r.Op == meta.OpSetLongestTerm, r.Op == meta.OpRevoke, r.Op == meta.OpSetAudit,
		r.Op == meta.OpSetGauge && r.Mode != meta.GaugeRoom, r.Op == meta.OpTrimAudit && r.flag(meta.Override):
		r.recordEvent(auditEvent{kind: meta.EventOrdered})
	}
}

// recordRefusal looks again for what the write named, in the state that it has left alone.
func (r *request) recordRefusal(code meta.Code) {
	if !r.isAudited() || code != meta.AccessDenied && code != meta.NotPermitted && code != meta.Retained {
		return
	}
	var events []auditEvent
	switch r.Op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir, meta.OpRename:
		events = append(events, r.refusalAt(r.At, r.Path))
	default:
		events = append(events, r.refusalOfSubject())
	}
	if r.Op == meta.OpRename && events[0].kind == meta.EventRefused {
		events = append(events, r.refusalAt(r.ToAt, r.ToPath))
	}
	for _, e := range events {
		e.code = code
		r.recordEvent(e)
	}
}

func (r *request) refusalAt(at uint64, path string) auditEvent {
	p, code := r.locate(at, path)
	switch {
	case code != meta.OK:
		return barred(at, path)
	case r.entry(p) == nil:
		return eventAt(meta.EventRefused, p)
	}
	return eventAbout(meta.EventRefused, r.entry(p))
}

func (r *request) refusalOfSubject() auditEvent {
	subject, code := r.subject()
	if code != meta.OK {
		return barred(r.At, r.Path)
	}
	return eventAbout(meta.EventRefused, subject)
}

func barred(at uint64, path string) auditEvent {
	return auditEvent{kind: meta.EventBarred, directory: at, path: path[:min(len(path), meta.MaxEventPath)]}
}

func (r *request) recordEvent(e auditEvent) {
	if r.auditAtStart.mode == meta.AuditOff && r.Op != meta.OpSetAudit && r.Op != meta.OpTrimAudit {
		return
	}
	detail, term, text := r.auditDetails()
	value := encoder{}.byte(byte(e.kind)).byte(byte(r.Op)).byte(byte(e.code)).uint(uint64(r.Flags)).uint(r.number)
	value = value.bytes(r.Caller.Name).id(r.Caller.UID).uint(detail).int(term).bytes(text)
	value = value.uint(e.inode).uint(e.formerVersion).uint(e.directory).bytes(e.path)
	r.events = append(r.events, append(value, e.image...))
}

func (r *request) auditDetails() (detail uint64, term int64, text string) {
	switch r.Op {
	case meta.OpSymlink:
		return 0, 0, r.Value
	case meta.OpOpen:
		return uint64(r.Access), 0, ""
	case meta.OpSetQuota, meta.OpSetUsage:
		return r.Files, int64(r.Size), ""
	case meta.OpSetShares:
		return uint64(r.Limit), 0, r.Name
	case meta.OpRevoke:
		return 0, 0, r.Name
	case meta.OpSetLongestTerm:
		return 0, int64(r.Period), ""
	case meta.OpDropTrash:
		return r.HintAt, 0, r.HintName
	case meta.OpSetGauge, meta.OpSetAudit:
		return uint64(r.Mode), int64(r.Size), ""
	case meta.OpTrimAudit:
		return r.Cursor, 0, ""
	}
	if r.Op == meta.OpClose && !r.flag(meta.AndSet) {
		return 0, 0, ""
	}
	b := r.body(meta.EventChanged, new(inode))
	return b.detail, b.term, b.text
}
