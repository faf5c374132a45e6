package model

import (
	"crypto/sha256"

	"ledgerline/meta"
)

// request is one call being answered (§4).
//
// Checks change nothing, so an operation lists several in one cmp.Or, which
// yields the first that fails. It changes the state only after the last.
type request struct {
	*machine
	*meta.Call
	position uint32  // among the round's writes
	number   uint64  // N, once drawn
	reply    encoder // OK and the sections so far
}

// The tags of a reply's sections.
const (
	tagAttr = iota + 1
	tagEntry
	tagMore
	tagSession
	tagHandle
	tagLease
	tagValue
	tagName
	tagEvent
	tagCursor
	tagRange
)

var operations = [meta.LastOp + 1]func(*request) meta.Code{
	meta.OpStat:         (*request).stat,
	meta.OpReadlink:     (*request).readlink,
	meta.OpList:         (*request).list,
	meta.OpGetXattr:     (*request).getXattr,
	meta.OpListXattr:    (*request).listXattr,
	meta.OpGetLease:     (*request).getLease,
	meta.OpChanges:      (*request).readChanges,
	meta.OpCreate:       (*request).create,
	meta.OpMkdir:        (*request).create,
	meta.OpMknod:        (*request).create,
	meta.OpSymlink:      (*request).create,
	meta.OpLink:         (*request).link,
	meta.OpUnlink:       (*request).remove,
	meta.OpRmdir:        (*request).remove,
	meta.OpRename:       (*request).rename,
	meta.OpSetAttr:      (*request).setAttr,
	meta.OpSetXattr:     (*request).changeXattr,
	meta.OpRemoveXattr:  (*request).changeXattr,
	meta.OpRetain:       (*request).retain,
	meta.OpHold:         (*request).changeHold,
	meta.OpUnhold:       (*request).changeHold,
	meta.OpWatch:        (*request).watch,
	meta.OpUnwatch:      (*request).unwatch,
	meta.OpOpenSession:  (*request).openSession,
	meta.OpKeepAlive:    (*request).keepAlive,
	meta.OpCloseSession: (*request).closeSession,
	meta.OpOpen:         (*request).open,
	meta.OpClose:        (*request).close,
	meta.OpNonce:        (*request).nonce,
	meta.OpAcquire:      (*request).acquire,
	meta.OpRenew:        (*request).renew,
	meta.OpRelease:      (*request).release,
}

// write takes a write through the six steps of §4, and returns its reply.
func (r *request) write() encoder {
	if r.Op == meta.OpOpenSession || r.Session == 0 {
		return r.run()
	}
	s, code := r.ownSession()
	if code != meta.OK {
		return failure(code)
	}
	if r.Op == meta.OpKeepAlive || r.Op == meta.OpCloseSession {
		return r.run()
	}
	slot := retryKey(r.Session, r.ID)
	var last retry
	value, used := r.get(slot)
	if used {
		last = decodeRetry(value)
	}
	switch {
	case used && last.id == r.ID:
		return encoder(last.reply)
	case last.id > r.ID || r.ID <= s.floor:
		return failure(meta.StaleRequest)
	case !used && r.tableSize[retryTable] >= meta.MaxRetries:
		return failure(meta.Overloaded)
	}
	reply := r.run()
	r.put(slot, retry{r.ID, r.round.LeaseTime, string(reply)}.encode())
	return reply
}

// run is step 5 of a write, and the whole of a read.
func (r *request) run() encoder {
	fenced := r.Op.ChangesTree() && r.Op != meta.OpWatch && r.Op != meta.OpUnwatch
	if fenced && r.Lease != 0 {
		if _, code := r.ownLease(); code != meta.OK {
			return failure(code)
		}
	}
	r.reply = encoder{byte(meta.OK)}
	if code := operations[r.Op](r); code != meta.OK {
		return failure(code)
	}
	return r.reply
}

func failure(code meta.Code) encoder { return encoder{byte(code)} }

// failIf is one check.
func failIf(condition bool, code meta.Code) meta.Code {
	if condition {
		return code
	}
	return meta.OK
}

// onlyIf is a check that does not always apply.
func onlyIf(applies bool, outcome meta.Code) meta.Code { return failIf(applies, outcome) }

func (r *request) has(flag meta.Flags) bool { return r.Flags&flag != 0 }

func (r *request) random(k uint32) [32]byte {
	return sha256.Sum256(encoder{}.raw(string(r.round.Seed[:])).be32(r.position).be32(k))
}

func (r *request) draw() {
	r.globals.counter++
	r.number = r.globals.counter
}

func (r *request) stamp(i *inode) {
	i.Version, i.Ctime = r.number, r.round.WallTime
	r.putInode(i)
}

func (r *request) replyAttr(i *inode) {
	r.reply = r.reply.byte(tagAttr).uint(i.Inode).bytes(string(encodeInode(i)))
}

// pageFull reports whether a reply that has this many entries or events must end.
func (r *request) pageFull(added uint32) bool {
	return added == meta.MaxList || r.Limit != 0 && added == r.Limit || len(r.reply) >= meta.PageBytes
}
