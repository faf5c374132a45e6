package intake

import (
	"path"
	"slices"

	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// pinning holds back the answer to a write that changes a lock, until the paths of all the file's links
// have followed. If its reach is too wide, each takes a request of its own (spec/SPEC.md §17). It belongs to the actor.
//
// Unlike other follow-ups it starts after the write has had an effect, so it never ends with a refusal.
type pinning struct {
	*followUp
	// write is the client's request, and answer the reply that the client gets in the end.
	write  meta.Request
	answer []byte
}

// withPins returns the recipient of a request's answer.
func withPins(who *Conn, r voter.Request) voter.Recipient {
	switch r.Op {
	case meta.OpHold, meta.OpUnhold, meta.OpRetain, meta.OpPin:
	default:
		return r.To
	}
	e := newFollowUp(who, r)
	e.tookEffect = true
	return &pinning{followUp: e, write: e.request}
}

// Deliver implements voter.Recipient, for the answer to the client's own write.
func (p *pinning) Deliver(_ uint64, answer []byte) {
	var reply meta.Reply
	_ = reply.Decode(string(answer)) // the client reports one that is malformed
	p.answer = answer
	switch op := p.write.Op; {
	case reply.More && op == meta.OpUnhold:
		p.next = func() { p.unpin(&reply.Attr, reply.Cursor) }
	case reply.More && op == meta.OpPin:
		p.answer = meta.OK.Reply()
		p.next = p.pinRest
	case reply.More:
		p.answer = meta.AttrAlone(answer)
		p.next = func() { p.pinLinks(reply.Attr.Inode, reply.Cursor, p.confirm) }
	case reply.Code == meta.Exists && op == meta.OpHold:
		p.next = p.pinHeld
	default:
		p.to.Deliver(p.tag, answer)
		return
	}
	p.since = p.who.intake.ticks
	p.enqueue()
}

func (p *pinning) confirm() { p.finish(p.answer) }

// pinLinks ends, since a cursor only rises and a locked file gains no links.
func (p *pinning) pinLinks(inode, cursor uint64, then func()) {
	pin := meta.Request{Op: meta.OpPin, At: inode, Cursor: cursor}
	if p.write.Op == meta.OpRetain {
		pin.RetainMode = p.write.RetainMode // or else an owner could pin again what an Unhold has freed, and so keep it from ending
	}
	p.ask(operator, pin, func(reply *meta.Reply) {
		if !reply.More {
			then()
			return
		}
		p.progress()
		p.pinLinks(inode, reply.Cursor, then)
	})
}

// findSubject passes on the inode that the client's write named, when the answer does not show it.
// If another has taken its place, only a repetition of the write can tell what is left to do. But in a session
// that would get the same answer from its retry record, which is all that the client can ever learn.
func (p *pinning) findSubject(then func(*meta.Attr)) {
	w := &p.write
	p.request = meta.Request{
		Op: meta.OpStat, Flags: w.Flags & (meta.Follow | meta.Direct), Session: w.Session, As: w.As,
		At: w.At, Path: w.Path, Handle: w.Handle, HintAt: w.HintAt, HintName: w.HintName,
	}
	p.pursue(func(reply *meta.Reply) {
		switch {
		case reply.Code == meta.OK && (w.IfInode == 0 || w.IfInode == reply.Attr.Inode):
			then(&reply.Attr)
		case w.Session != 0 && w.Op == meta.OpHold:
			p.confirm()
		default:
			p.finish(meta.OutcomeUnknown.Reply())
		}
	})
}

// pinRest follows a client's own Pin.
func (p *pinning) pinRest() {
	if p.write.Cursor != 0 || isByNumber(&p.write) {
		p.pinLinks(p.write.At, 1, p.confirm)
		return
	}
	p.findSubject(func(file *meta.Attr) { p.pinLinks(file.Inode, 1, p.confirm) })
}

// pinHeld follows a Hold that found its hold there. The gateway that placed it may have died before it was done.
func (p *pinning) pinHeld() {
	p.findSubject(func(file *meta.Attr) {
		if file.Type == meta.TypeDirectory || file.Nlink <= 1 {
			p.confirm()
			return
		}
		p.pinLinks(file.Inode, 1, p.confirm)
	})
}

// unpin repeats an Unhold, as its caller, until the hold itself goes. The file is named by its
// number, since its path can move once that is unpinned. The cursor keeps a later hold safe.
// The steps share the write's ID, so that a retry gets the last one's reply.
func (p *pinning) unpin(file *meta.Attr, cursor uint64) {
	w := &p.write
	p.request = meta.Request{
		Op: meta.OpUnhold, Flags: w.Flags & meta.Override, Name: w.Name, As: w.As, Session: w.Session, ID: w.ID,
		At: file.Inode, HintAt: file.Parent, HintName: w.HintName, Cursor: cursor,
	}
	if w.Path != "" {
		p.request.HintName = path.Base(w.Path)
	}
	p.pursue(p.heedUnhold)
}

func (p *pinning) heedUnhold(reply *meta.Reply) {
	switch {
	case reply.More:
		p.progress()
		p.sendRequest()
	case reply.Code == meta.OK:
		p.finish(p.reply)
	default:
		p.request.Op, p.request.Name, p.request.Cursor = meta.OpStat, "", 0
		p.pursue(p.heedChanged)
	}
}

// heedChanged takes the attributes of a file whose holds another write changed while one was being lifted.
func (p *pinning) heedChanged(reply *meta.Reply) {
	if reply.Code == meta.OK && !slices.Contains(reply.Attr.Holds, p.write.Name) {
		p.finish(p.reply)
		return
	}
	if reply.Code == meta.NotFound { // no held file can be removed
		p.finish(meta.AttrUnheld(p.answer, p.write.Name))
		return
	}
	// The hold has stayed, or has been lifted and placed again. Either way it needs its pins.
	p.answer = meta.OutcomeUnknown.Reply()
	p.pinLinks(p.request.At, 1, p.confirm)
}
