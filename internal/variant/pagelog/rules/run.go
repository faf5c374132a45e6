package rules

import (
	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

const (
	// maxRun keeps a run's columns in the processor's cache.
	maxRun     = 32
	claimWords = 256
)

// run is consecutive writes of which none depends on an earlier one. It is executed in three passes, each a loop over
// its columns. Resolving finds what each write is about, checking finds each one's refusal, and emitting has the effects,
// in order. The first two therefore see the state as it was before the run.
//
// What commutes (§18) is not read until it is emitted: a directory's counts, accounts and feeds. Nor are gauges, the trash and cache records.
// Retry records are freed then too, and a later write of that session is admitted again.
type run struct {
	calls []meta.Call
	// position is that of the first write in its round, and base is that write's number.
	position int
	base     uint64

	// Resolving fills these columns.
	notes      [maxRun]*notes
	sessions   [maxRun]session
	retryKeys  [maxRun]string // empty unless the answer may be kept
	retries    [maxRun]string
	leases     [maxRun]string // the record of Lease, if it is the session's
	handles    [maxRun]string // the record of Handle, if the write has a subject
	subjects   [maxRun]found  // or the place of the first path
	targets    [maxRun]found  // the place of the second path
	allowances [maxRun]allowance

	// Checking fills these.
	admissions [maxRun]admission
	refusals   [maxRun]meta.Code

	// Emitting fills these.
	overloaded [maxRun]bool // the caller has no retry unit for the answer
	freeing    []uint64     // the sessions whose floors or retry records it has changed by freeing

	// claims has a bit for the hash of everything that a write of the run may change. A false match only ends the run early.
	claims [claimWords]uint64
	// amended is room for a directory's node.
	amended node
}

// admission is how a write fares in the first table of §6.
type admission byte

const (
	turnedAway admission = iota
	repeated
	admitted
	// continuing is for an Unhold that takes the next step after the one in its retry record.
	continuing
)

func (a admission) runs() bool { return a == admitted || a == continuing }

func (r *run) number(i int) uint64 { return r.base + uint64(i) }

// executeRun executes a round's writes from a position on, as far as they make a run, and returns how many they were.
func (w *writer) executeRun(writes []meta.Call, position int, p *plan, out *variant.Results) int {
	r := &w.run
	r.calls = writes[position:min(position+maxRun, len(writes))]
	r.position = position
	r.base = w.globals.base + uint64(position)
	for i := range r.calls {
		r.notes[i] = p.notesFor(position + i)
	}
	w.prefetchWrites(writes, position, p)
	r.calls = r.calls[:w.resolveAll()]
	w.prefetchIndexes()
	w.checkAll()
	w.emitAll(out)
	return len(r.calls)
}

// shape says what a write's paths name.
type shape byte

const (
	noPath shape = iota
	aSubject
	aPlace
	subjectAndPlace
	twoPlaces
	aClosingHandle
)

func shapeOf(c *meta.Call) shape {
	switch c.Op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir:
		return aPlace
	case meta.OpLink:
		return subjectAndPlace
	case meta.OpRename:
		return twoPlaces
	case meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession, meta.OpNonce, meta.OpRenew, meta.OpRelease,
		meta.OpSetShares, meta.OpSetLongestTerm, meta.OpRevoke, meta.OpDropTrash, meta.OpSetGauge, meta.OpRenewCache, meta.OpReleaseCache,
		meta.OpSetAudit, meta.OpTrimAudit:
		return noPath
	case meta.OpPin:
		if c.Cursor != 0 {
			return noPath
		}
	case meta.OpClose:
		if c.Flags&meta.AndSet == 0 {
			return aClosingHandle
		}
	}
	return aSubject
}

// resolvePaths finds what a write is about, and returns the record of the handle by which it did so, if any.
func (r *reader) resolvePaths(c *meta.Call, subject, target *found) (handle string) {
	shape := shapeOf(c)
	if shape == subjectAndPlace || shape == twoPlaces {
		r.locate(target, c, secondPath)
	} else if target.refusal != meta.OK || target.key != "" {
		*target = found{}
	}
	switch {
	case shape == noPath:
		*subject = found{}
	case shape == aPlace || shape == twoPlaces:
		r.locate(subject, c, firstPath)
	case shape == aClosingHandle:
		handle = r.value(r.key(handles, c.Session, c.Handle))
		*subject = found{refusal: meta.BadHandle}
		if handle != "" {
			r.findClosing(subject, readHandle(handle))
		}
	case c.Handle != 0:
		// A write's session has been checked before its subject is.
		handle = r.value(r.key(handles, c.Session, c.Handle))
		r.findOpen(subject, c, handle)
	default:
		r.find(subject, c, firstPath, false)
	}
	return handle
}

func isInSession(c *meta.Call) bool { return c.Session != 0 && c.Op != meta.OpOpenSession }

// resolveAll is the first pass. It returns how many writes make the run.
func (w *writer) resolveAll() int {
	r := &w.run
	clear(r.claims[:])
	for i := range r.calls {
		w.resolve(i)
		free := w.claim(i)
		alone := r.mustRunAlone(i)
		if i > 0 && (alone || !free || r.mayFollowOn(i)) {
			return i
		}
		if alone {
			return 1
		}
	}
	return len(r.calls)
}

func (w *writer) resolve(i int) {
	r := &w.run
	c := &r.calls[i]
	w.consult(r.notes[i])
	r.sessions[i] = session{}
	r.retryKeys[i] = ""
	r.leases[i] = ""
	if isInSession(c) {
		r.sessions[i] = w.session(c.Session)
	}
	if isInSession(c) && c.Op.NeedsID() {
		r.retryKeys[i] = w.retryKey(c.Session, c.ID)
		r.retries[i] = w.value(r.retryKeys[i])
	}
	if c.Lease != 0 {
		record := w.value(w.key(leases, c.Lease))
		if readLease(record).session == c.Session {
			r.leases[i] = record
		}
	}
	if i > 0 && c.Caller.Name == r.calls[i-1].Caller.Name && rankOf(&c.Caller) == rankOf(&r.calls[i-1].Caller) {
		r.allowances[i] = r.allowances[i-1]
	} else {
		r.allowances[i] = w.allowanceOf(&c.Caller)
	}
	r.handles[i] = w.resolvePaths(c, &r.subjects[i], &r.targets[i])
}

// rankOf is all that a caller's allowance depends on, beside its name.
func rankOf(c *meta.Caller) [2]bool { return [2]bool{c.Admin, isOperator(c)} }

// mustRunAlone reports whether a write may read or change something that others use without claiming it:
// a directory, a session's standing, or what operators set. The reply to one that gives up a cache lease may pass maxWriteUnits.
func (r *run) mustRunAlone(i int) bool {
	c := &r.calls[i]
	sets := isForOperators(c.Op) && c.Op != meta.OpDropTrash
	return c.Op == meta.OpCloseSession || sets || c.Cached != 0 || r.subjects[i].isDirectory() || r.targets[i].isDirectory()
}

// mayFollowOn reports whether an earlier write of the run could matter to this one in a way that no claim shows.
func (r *run) mayFollowOn(i int) bool {
	c := &r.calls[i]
	subject, target := &r.subjects[i], &r.targets[i]
	// What was not found may be about to be made, and the search claims nothing on its way.
	lost := subject.refusal != meta.OK || target.refusal != meta.OK || subject.indirect || target.indirect
	namesNewborn := max(c.Session, c.Lease) >= r.base
	guardsDirectory := c.IfVersion != 0 && shapeOf(c) == aPlace
	return lost || namesNewborn || guardsDirectory || !r.allowances[i].isSafeFrom(i)
}

// claim claims a write's retry slot, places and inodes, and reports whether they were all free.
// An inode stands for its leases and handles too.
func (w *writer) claim(i int) bool {
	r := &w.run
	mixer := w.cache.mixer
	hashes := make([]uint64, 0, 8)
	if r.retryKeys[i] != "" {
		hashes = append(hashes, mixer.Key(r.retryKeys[i]))
	}
	if r.leases[i] != "" {
		hashes = append(hashes, mixer.Number(readLease(r.leases[i]).inode))
	}
	if r.handles[i] != "" {
		hashes = append(hashes, mixer.Number(readHandle(r.handles[i]).inode))
	}
	for _, f := range [...]*found{&r.subjects[i], &r.targets[i]} {
		if f.exists() {
			hashes = append(hashes, mixer.Number(f.inode))
		} else if f.place.name != "" {
			hashes = append(hashes, mixer.Name(f.place.directory, f.place.name))
		}
	}
	var taken uint64
	for _, hash := range hashes {
		taken |= r.claims[hash>>6%claimWords] & (1 << (hash % 64))
	}
	for _, hash := range hashes {
		r.claims[hash>>6%claimWords] |= 1 << (hash % 64)
	}
	return taken == 0
}
