package rules

import (
	"bytes"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

func (r *request) isLogOn() bool { return r.Audit().Mode != meta.AuditOff }

// isAudited reports whether the write's refusals are recorded, and a full backlog stops it (§22).
func (r *request) isAudited() bool {
	if r.Op == meta.OpOpen {
		return r.Audit().Mode == meta.AuditOpens
	}
	return r.isLogOn() && r.isFenced() && r.Op != meta.OpMakeVault
}

func (r *request) meetsFullBacklog() bool {
	isFull := r.Audit().IsFull
	if r.Op == meta.OpClose || r.Op == meta.OpSetAttr && r.Handle != 0 {
		isFull = r.Audit().IsTwiceFull
	}
	return isFull && !r.isOperator()
}

// withholdsLocators reports whether the reply's attributes may not show where contents are, since only a recorded Open does.
func (r *request) withholdsLocators() bool {
	if r.Audit().Mode != meta.AuditOpens || r.Caller.Admin {
		return false
	}
	knowsThem := r.Op == meta.OpOpen || r.Op == meta.OpCreate || r.Op == meta.OpSetAttr && r.gives(meta.SetContent)
	return !knowsThem && (r.Handle == 0 || r.Op == meta.OpList)
}

// topic is what an event of the audit log is about. Its number is 0 if that is no inode.
type topic struct {
	number, formerVersion uint64
	// at counts only if hasPlace is set, since the root's place is the zero one.
	at       place
	hasPlace bool
}

// topicOf returns the topic of an inode at the place by which it came.
func topicOf(i *inode) topic {
	return topic{number: i.Inode, at: i.place, hasPlace: !i.IsOrphan()}
}

// topicAt returns the topic of a place and its inode, which may be nil.
func topicAt(at place, i *inode) topic {
	if i == nil {
		return topic{at: at, hasPlace: true}
	}
	return topicOf(i)
}

// record records an event of the kinds 1 to 6. The inode is as its image is to show it.
func (r *request) record(kind meta.EventKind, i *inode, at place) {
	about := topic{number: i.Inode, at: at, hasPlace: !i.IsOrphan()}
	if !i.IsDirectory() {
		about.formerVersion = i.formerVersion
	}
	r.Record(func(out layout.Writer) layout.Writer {
		out = appendPlace(r.appendFront(out, kind, about), about)
		if kind == meta.EventMovedFrom {
			return out
		}
		return r.appendImage(out, i, kind == meta.EventChanged && !bytes.Equal(i.Digest, i.formerDigest))
	})
}

// recordPlain records an event that has no image.
func (r *request) recordPlain(kind meta.EventKind, about topic) {
	r.Record(func(out layout.Writer) layout.Writer { return appendPlace(r.appendFront(out, kind, about), about) })
}

// recordOrder records what an operator has ordered, if the log is on.
func (r *request) recordOrder(about topic) {
	if r.isLogOn() {
		r.recordPlain(meta.EventOrdered, about)
	}
}

// noteFound keeps a subject or a place for the event of a refusal.
func (r *request) noteFound(about topic) {
	r.spare.found[r.foundCount] = about
	r.foundCount++
}

// recordRefusal records an audited write's refusal, if that is for want of a right.
func (r *request) recordRefusal() {
	if r.code != meta.AccessDenied && r.code != meta.NotPermitted && r.code != meta.Retained {
		return
	}
	for _, about := range r.spare.found[:r.foundCount] {
		r.recordPlain(meta.EventRefused, about)
	}
	switch {
	case r.foundCount == 0:
		r.recordBarred(r.At, r.Path)
	case r.foundCount == 1 && r.Op == meta.OpRename:
		r.recordBarred(r.ToAt, r.ToPath)
	}
}

func (r *request) recordBarred(at uint64, path string) {
	r.Record(func(out layout.Writer) layout.Writer {
		return r.appendFront(out, meta.EventBarred, topic{}).Uint(at).String(path[:min(len(path), meta.MaxEventPath)])
	})
}

// appendFront appends an event as far as its former version.
func (r *request) appendFront(out layout.Writer, kind meta.EventKind, about topic) layout.Writer {
	flags := r.Flags
	if r.Call == &nobody {
		flags = 0
	}
	done := r.particulars()
	out = out.Byte(byte(kind)).Byte(byte(r.Op)).Byte(byte(r.code)).Uint(uint64(flags)).Uint(r.number())
	out = out.String(r.Caller.Name).Uint(uint64(r.Caller.UID)).Uint(done.detail).Int(done.term).String(done.text)
	return out.Uint(about.number).Uint(about.formerVersion)
}

// appendPlace appends the directory and the path that a feed of the root would have.
func appendPlace(out layout.Writer, about topic) layout.Writer {
	if !about.hasPlace {
		return out.Uint(0).String("")
	}
	at := about.at
	out = out.Uint(max(at.way.directory(), meta.Root))
	beneath := at.way[min(len(at.way), 1):]
	pathBytes := len(at.name)
	for i := range beneath {
		pathBytes += len(beneath[i].Name) + 1
	}
	if pathBytes > meta.MaxEventPath {
		return out.Uint(uint64(1 + len(at.name))).Byte('/').RawString(at.name)
	}
	out = out.Uint(uint64(pathBytes))
	for i := range beneath {
		out = out.RawString(beneath[i].Name).Byte('/')
	}
	return out.RawString(at.name)
}

func (r *request) appendImage(out layout.Writer, i *inode, withFormerDigest bool) layout.Writer {
	out = out.Byte(byte(i.Type)).Uint(uint64(i.Mode)).Uint(uint64(i.UID)).Uint(uint64(i.GID))
	if i.IsDirectory() {
		out = out.Uint(0).Int(0)
	} else {
		out = out.Uint(i.Size).Int(i.Mtime - r.Now)
	}
	out = out.Byte(byte(i.Retention.Mode)).Int(i.Retention.Until).Bytes(i.Digest)
	if !withFormerDigest {
		return out.Bytes(nil)
	}
	var former meta.Digest
	copy(former[:], i.formerDigest)
	return out.Bytes(former[:])
}

func (r *request) setAudit() {
	value := r.Get(layout.AuditKey)
	log := layout.ParseAuditLog(value)
	if value == nil {
		log = layout.AuditLog{First: 1, Next: 1, Archived: r.Now}
	}
	log.Mode = meta.AuditMode(r.Mode)
	log.Limit = r.Size
	r.Put(layout.AuditKey, log.Encode())
	r.recordPlain(meta.EventOrdered, topic{})
}

func (r *request) trimAudit() {
	value := r.Get(layout.AuditKey)
	log := layout.ParseAuditLog(value)
	r.refuse(meta.Invalid, value == nil || r.Cursor > log.Next)
	r.refuse(meta.VersionMismatch, r.Size != r.Settings().Leap)
	if r.refused() {
		return
	}
	for end := min(r.Cursor, log.First+meta.TrimPages); log.First < end; log.First++ {
		r.Drop(layout.PageKey(log.First))
	}
	log.Archived = r.Until
	r.Put(layout.AuditKey, log.Encode())
	if log.First < r.Cursor {
		r.replyMore()
	}
	if r.has(meta.Override) {
		r.recordPlain(meta.EventOrdered, topic{})
	}
}

func (r *request) readAudit() {
	value := r.Get(layout.AuditKey)
	r.reply = r.reply.Byte(auditTag).Uint(r.Settings().Leap).Bytes(value)
	if !r.has(meta.WithDetails) {
		return
	}
	log := layout.ParseAuditLog(value)
	r.refuse(meta.NotPermitted, !r.Caller.Admin)
	r.refuse(meta.CursorExpired, value == nil || r.Cursor < log.First || r.Cursor > log.Next)
	for sequence := r.Cursor; !r.refused() && sequence < log.Next && !r.isFull(int(sequence-r.Cursor)); sequence++ {
		r.reply = r.reply.Byte(pageTag).Bytes(r.Must(layout.PageKey(sequence)))
	}
}
