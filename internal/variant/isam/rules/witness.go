package rules

import (
	"bytes"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/meta"
)

// The events of the audit log (§22).

// sighting is an event that a draft has noted, about one inode at another's place, or at none if that is nil.
//
// It is recorded once the write can no longer be refused, and before its effects. The inode then has its record as the
// write found it, and its node as the write will leave it, since no effect changes what an image shows.
type sighting struct {
	kind      meta.EventKind
	about, at *found
}

// nothing is inode 0. It is never changed.
var nothing found

func (r *request) sight(kind meta.EventKind, about, at *found) {
	if r.auditMode != meta.AuditOff {
		r.draft.sightings = append(r.draft.sightings, sighting{kind, about, at})
	}
}

func sightOpening(r *request)       { r.sight(meta.EventOpened, &r.subject, &r.subject) }
func sightOrder(r *request)         { r.sight(meta.EventOrdered, &nothing, nil) }
func sightOrderForPlace(r *request) { r.sight(meta.EventOrdered, &r.subject, &r.subject) }
func sightOrderForInode(r *request) { r.sight(meta.EventOrdered, &r.subject, nil) }

// recordOrderForLog is an effect, and has it even while the log is off.
func recordOrderForLog(r *request) { r.record(sighting{meta.EventOrdered, &nothing, nil}, meta.OK) }

func setsRoom(r *request, _ *found) bool { return r.call.Mode == meta.GaugeRoom }

// recordClosing precedes the stamp.
func (r *request) recordClosing() {
	if r.auditMode != meta.AuditOff && !r.has(meta.AndSet) {
		r.record(sighting{meta.EventClosed, &r.subject, nil}, meta.OK)
	}
}

func (r *request) recordRefusal(answer meta.Code) {
	call := r.call
	r.recordRefusalAt(&r.subject, answer, call.At, call.Path)
	if call.Op == meta.OpRename && r.subject.refusal == meta.OK {
		r.recordRefusalAt(&r.target, answer, call.ToAt, call.ToPath)
	}
}

func (r *request) recordRefusalAt(f *found, answer meta.Code, at uint64, path string) {
	if f.refusal == meta.OK {
		r.record(sighting{meta.EventRefused, f, f}, answer)
		return
	}
	w := r.beginEvent(meta.EventBarred, answer, 0, 0)
	w.Uint(at)
	w.String(path[:min(len(path), meta.MaxEventPath)])
	r.audit.endEvent()
}

func (r *request) record(s sighting, answer meta.Code) {
	var former node
	if s.kind < meta.EventOrdered && s.about.stored != nil {
		former.decode(s.about.stored)
	}
	w := r.beginEvent(s.kind, answer, s.about.inode, bit(former.version, !former.isDirectory()))
	encodePlace(w, s.at)
	switch s.kind {
	case meta.EventCreated, meta.EventRemoved, meta.EventMovedTo, meta.EventOpened:
		r.encodeImage(w, &s.about.node, nil)
	case meta.EventChanged:
		r.encodeImage(w, &s.about.node, replacedDigest(former.digest, s.about.digest))
	}
	r.audit.endEvent()
}

// beginEvent writes all that precedes the place.
func (r *request) beginEvent(kind meta.EventKind, answer meta.Code, inode, formerVersion uint64) *field.Writer {
	call := r.call
	w := &r.audit.events
	w.Byte(byte(kind))
	w.Byte(byte(call.Op))
	w.Byte(byte(answer))
	w.Uint(uint64(call.Flags))
	w.Uint(r.number)
	w.String(call.Caller.Name)
	w.Uint(uint64(call.Caller.UID))
	d := r.auditDetail()
	w.Uint(d.Detail)
	w.Int(d.Term)
	w.String(d.Text)
	w.Uint(inode)
	w.Uint(formerVersion)
	return w
}

func (r *request) auditDetail() meta.EventDetail {
	call := r.call
	switch call.Op {
	case meta.OpSymlink:
		return meta.EventDetail{Text: call.Value}
	case meta.OpOpen:
		return meta.EventDetail{Detail: uint64(call.Access)}
	case meta.OpSetQuota, meta.OpSetUsage:
		return meta.EventDetail{Detail: uint64(call.Files), Term: int64(call.Size)}
	case meta.OpSetShares:
		return meta.EventDetail{Detail: uint64(call.Limit), Text: call.Name}
	case meta.OpRevoke:
		return meta.EventDetail{Text: call.Name}
	case meta.OpSetLongestTerm:
		return meta.EventDetail{Term: int64(call.Period)}
	case meta.OpDropTrash:
		return meta.EventDetail{Detail: call.HintAt, Text: call.HintName}
	case meta.OpSetGauge, meta.OpSetAudit:
		return meta.EventDetail{Detail: uint64(call.Mode), Term: int64(call.Size)}
	case meta.OpTrimAudit:
		return meta.EventDetail{Detail: call.Cursor}
	case meta.OpClose:
		if !r.has(meta.AndSet) {
			return meta.EventDetail{}
		}
	}
	return r.eventDetail()
}

func encodePlace(w *field.Writer, at *found) {
	if at == nil || at.isOrphan() {
		w.Uint(0)
		w.String("")
		return
	}
	w.Uint(max(at.parent, meta.Root))
	length := len(at.name)
	for d := at.way; d != nil && d.up != nil; d = d.up {
		length += len(d.name) + 1
	}
	if length > meta.MaxEventPath {
		w.Uint(uint64(1 + len(at.name)))
		w.Byte('/')
		w.Rest(at.name)
		return
	}
	w.Uint(uint64(length))
	*w = append(*w, make([]byte, length)...)
	// A way leads upwards, so the path is filled from its end.
	end := len(*w) - len(at.name)
	copy((*w)[end:], at.name)
	for d := at.way; d != nil && d.up != nil; d = d.up {
		(*w)[end-1] = '/'
		end -= len(d.name) + 1
		copy((*w)[end:], d.name)
	}
}

func (r *request) encodeImage(w *field.Writer, n *node, formerDigest []byte) {
	w.Byte(byte(n.kind))
	n.ownership.encode(w)
	w.Uint(bit(n.size, !n.isDirectory()))
	w.Int(int64(bit(uint64(n.mtime-r.now), !n.isDirectory())))
	w.Byte(byte(n.retention.mode))
	w.Int(n.retention.until)
	w.Bytes(n.digest)
	w.Bytes(formerDigest)
}

var zeroDigest meta.Digest

// replacedDigest returns nil if the digest stays.
func replacedDigest(before, after []byte) []byte {
	switch {
	case bytes.Equal(before, after):
		return nil
	case len(before) == 0:
		return zeroDigest[:]
	}
	return before
}
