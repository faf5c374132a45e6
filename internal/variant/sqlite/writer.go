package sqlite

import (
	"crypto/sha256"
	"encoding/binary"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// writer applies rounds (spec §3 and §4). Each operation makes all its checks
// before its first change, so there is never anything to undo.
type writer struct {
	*reader
	round    *variant.Round
	out      *variant.Results
	position int      // of the write being applied
	session  *session // its session, or nil

	// Scratch memory.
	value       encoder
	residentKey [groupBytes + 8]byte
	modified    inode
}

func (w *writer) apply(round *variant.Round, out *variant.Results) {
	w.round, w.out = round, out
	before := w.globals
	if before.counter == 0 {
		w.genesis()
	}
	for i, decision := range round.Decisions {
		if i%warmStride == 0 {
			w.warmer.warmDecisions(round.Decisions[i:min(i+warmStride, len(round.Decisions))])
		}
		if !w.decide(decision) {
			out.Void = append(out.Void, i)
		}
	}
	if round.Purge {
		w.purge()
	}
	for w.position = range round.Writes {
		if w.position%warmStride == 0 {
			w.warmer.warmWrites(round.Writes[w.position:min(w.position+warmStride, len(round.Writes))])
		}
		w.begin(&round.Writes[w.position])
		out.Replies = w.write(out.Replies)
		out.Ends = append(out.Ends, len(out.Replies))
	}
	if g := w.globals; g != before {
		w.value = w.value[:0].uint(g.counter).uint(g.purgeCursor).uint(g.watches).uint(g.firstEvent).uint(g.nextEvent)
		out.Changes.Put([]byte{tableGlobals}, w.value)
	}
	w.round, w.out, w.call, w.caller = nil, nil, nil, nil
}

func (w *writer) genesis() {
	w.globals = globals{counter: meta.Root, firstEvent: 1, nextEvent: 1}
	root := inode{nlink: 2, parent: meta.Root, mtime: w.round.WallTime, atime: w.round.WallTime}
	root.node = node{number: meta.Root, kind: meta.TypeDirectory, permissions: permissions{mode: sticky | 0o777}}
	w.stamp(&root)
}

// decide ends the lease or session of a timer, and reports whether there was one.
func (w *writer) decide(t variant.Timer) bool {
	if at := w.leases.byNumber.get(t.ID); at != 0 {
		timer := w.leases.all.at(at).timer
		if w.timers.deadline(timer) != t.Deadline {
			return false
		}
		w.timers.decide(timer)
		w.deleteLease(at)
		return true
	}
	s := w.sessions.byNumber.get(t.ID)
	if s == nil || w.timers.deadline(s.timer) != t.Deadline {
		return false
	}
	w.timers.decide(s.timer)
	w.endSession(s)
	return true
}

// write appends the reply to the present call.
func (w *writer) write(dst []byte) []byte {
	w.session = nil
	if w.call.Op == meta.OpOpenSession || w.call.Session == 0 {
		return w.answer(dst, w.run)
	}
	var code meta.Code
	if w.session, code = w.sessionOf(w.call); code != meta.OK {
		return append(dst, byte(code))
	}
	if w.call.Op == meta.OpKeepAlive || w.call.Op == meta.OpCloseSession {
		return w.answer(dst, w.run)
	}
	return w.writeOnce(dst)
}

// operations lacks the reads.
var operations = [meta.LastOp + 1]func(*writer) meta.Code{
	meta.OpCreate:       (*writer).create,
	meta.OpMkdir:        (*writer).create,
	meta.OpMknod:        (*writer).create,
	meta.OpSymlink:      (*writer).create,
	meta.OpLink:         (*writer).link,
	meta.OpUnlink:       (*writer).unlink,
	meta.OpRmdir:        (*writer).unlink,
	meta.OpRename:       (*writer).rename,
	meta.OpSetAttr:      modifying((*writer).setAttr),
	meta.OpSetXattr:     modifying((*writer).changeXattr),
	meta.OpRemoveXattr:  modifying((*writer).changeXattr),
	meta.OpRetain:       modifying((*writer).retain),
	meta.OpHold:         modifying((*writer).changeHold),
	meta.OpUnhold:       modifying((*writer).changeHold),
	meta.OpWatch:        (*writer).watch,
	meta.OpUnwatch:      (*writer).unwatch,
	meta.OpOpenSession:  (*writer).openSession,
	meta.OpKeepAlive:    (*writer).keepAlive,
	meta.OpCloseSession: (*writer).closeSession,
	meta.OpOpen:         (*writer).open,
	meta.OpClose:        (*writer).close,
	meta.OpNonce:        (*writer).nonce,
	meta.OpAcquire:      (*writer).acquire,
	meta.OpRenew:        (*writer).renew,
	meta.OpRelease:      (*writer).release,
}

func (w *writer) run() meta.Code {
	op := w.call.Op
	if op.IsRead() {
		return meta.Invalid
	}
	fenced := op.ChangesTree() && op != meta.OpWatch && op != meta.OpUnwatch
	if fenced && w.call.Lease != 0 && w.ownLease() == 0 {
		return meta.LeaseLost
	}
	return operations[op](w)
}

// draw takes the next number, which stamp then uses.
func (w *writer) draw() uint64 {
	w.globals.counter++
	return w.globals.counter
}

func (w *writer) random(k uint32) [sha256.Size]byte {
	var input [sha256.Size + 8]byte
	copy(input[:], w.round.Seed[:])
	binary.BigEndian.PutUint32(input[sha256.Size:], uint32(w.position))
	binary.BigEndian.PutUint32(input[sha256.Size+4:], k)
	return sha256.Sum256(input[:])
}

func (w *writer) nonce() meta.Code {
	nonce := w.random(0)
	w.reply = w.reply.byte(tagValue).bytes(nonce[:])
	return meta.OK
}

// keyOf returns a resident record's key as far as its first number.
func (w *writer) keyOf(table byte, number uint64) encoder {
	return encoder(w.residentKey[:0]).key(table, number, "")
}

// put changes a record that is not resident.
func (w *writer) put(table byte, number uint64, name string, value []byte) {
	w.key = w.key[:0].key(table, number, name)
	w.cache.put(w.key, value, true, pinOf(w.round.Number))
	w.out.Changes.Put(w.key, value)
}

// delete deletes a record that is not resident.
func (w *writer) delete(table byte, number uint64, name string) {
	w.key = w.key[:0].key(table, number, name)
	w.cache.put(w.key, nil, false, pinOf(w.round.Number))
	w.out.Changes.Delete(w.key)
}

// putName puts an entry, which leads to inode, or an xattr.
func (w *writer) putName(g group, name string, inode uint64, value []byte) {
	w.put(g.table, g.number, name, value)
	w.unstoredNames.newer.put(g, leaf{name: name, inode: inode, pin: pinOf(w.round.Number)})
}

func (w *writer) deleteName(g group, name string) {
	w.delete(g.table, g.number, name)
	w.unstoredNames.newer.put(g, leaf{name: name, pin: pinOf(w.round.Number), deleted: true})
}

func (w *writer) putInode(in *inode) {
	in.record = w.keep(encoder(w.room()).inode(in))
	w.touches.note(in.number, pinOf(w.round.Number))
	w.put(tableInode, in.number, "", in.record)
}

func (w *writer) stamp(in *inode) {
	in.version, in.ctime = w.globals.counter, w.round.WallTime
	w.putInode(in)
}

// guardedSubject finds the subject, decodes it into in, and guards it.
func (w *writer) guardedSubject(in *inode) (subject, meta.Code) {
	s, code := w.subject()
	if code != meta.OK {
		return s, code
	}
	*in = s.decode()
	return s, in.guard(&w.call.Request)
}
