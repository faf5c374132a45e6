package rules

import (
	"slices"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// hastyPasses is how often a request is rehearsed without waiting. One that is still not done, being very deep
// and cold, waits for each page by itself, since every pass takes it from its start again.
const hastyPasses = 12

// notesPerRequest is room for the records of a request whose directories are cached.
const notesPerRequest = 6

// plan is the notes for each of some requests. A round's are for its writes, and then its purge.
// Its memory is used again once it is released, so nothing that a round keeps may point into it.
type plan struct {
	machine *machine
	held    version
	notes   []notes
	room    []note
	strings text.Arena
}

// Release implements variant.Plan.
func (p *plan) Release() {
	p.machine.history.release(p.held)
	clear(p.notes)
	clear(p.room)
	p.strings.Reset()
	p.machine.plans.Put(p)
}

func (m *machine) newPlan(count int) *plan {
	p, ok := m.plans.Get().(*plan)
	if !ok {
		p = &plan{machine: m}
	}
	p.held = m.history.hold()
	p.notes = slices.Grow(p.notes[:0], count)[:count]
	p.room = slices.Grow(p.room[:0], count*notesPerRequest)[:count*notesPerRequest]
	since := sequence(m.history.last.Load())
	for i := range p.notes {
		p.notes[i].since = since
		p.notes[i].records = p.room[i*notesPerRequest:][:0:notesPerRequest]
	}
	return p
}

// notesFor returns nil if there is no plan.
func (p *plan) notesFor(index int) *notes {
	if p == nil {
		return nil
	}
	return &p.notes[index]
}

// makePlan rehearses so many requests, of which the first are some calls, without looking up any record but a directory's, looks up
// all that they asked for together, and does so again with those that asked for anything. It reads the disk only
// once no request can get further without, so that there are as few batches as possible.
func (m *machine) makePlan(rules meta.Rules, calls []meta.Call, count int, rehearse func(r *reader, index int)) (variant.Plan, error) {
	p := m.newPlan(count)
	r := m.borrowReader(moment{version: newest, last: sequence(m.history.last.Load()), rules: rules})
	r.whole = version(m.history.whole.Load())
	r.planning = true
	r.Arena, p.strings = p.strings, r.Arena
	r.scoutAll(calls, p.notes)
	epoch := m.recent.Epoch()
	unfinished := make([]int, count)
	for i := range unfinished {
		unfinished[i] = i
	}
	for len(unfinished) > 0 && r.disk.Err == nil {
		unfinished = r.rehearseAll(p, unfinished, rehearse)
		r.answerFromMemory()
		if !slices.ContainsFunc(unfinished, func(i int) bool { return !p.notes[i].waiting }) {
			r.answerFromDisk()
			for _, i := range unfinished {
				p.notes[i].waiting = false
			}
		}
	}
	r.shareAnswers(epoch)
	r.Arena, p.strings = p.strings, r.Arena
	err := m.returnReader(r)
	if err != nil {
		p.Release()
		return nil, err
	}
	return p, nil
}

// rehearseAll is one pass, and returns the requests that are still unfinished.
func (r *reader) rehearseAll(p *plan, unfinished []int, rehearse func(r *reader, index int)) []int {
	left := unfinished[:0]
	for _, i := range unfinished {
		n := &p.notes[i]
		if n.waiting {
			left = append(left, i)
			continue
		}
		if n.isComplete() {
			continue
		}
		r.disk.Hasty = n.passes < hastyPasses
		n.passes++
		r.disk.Missed = false
		r.lost = false
		asked := len(r.asked)
		r.consult(n)
		rehearse(r, i)
		// An earlier request that is unfinished may turn out to rename the directory that is missing.
		hopeful := r.lost && len(left) > 0 && r.disk.Hasty
		n.waiting = r.disk.Missed || hopeful
		if n.waiting || len(r.asked) > asked {
			left = append(left, i)
		}
	}
	return left
}

// isComplete reports whether another pass would ask for nothing more, in the case that is by far the most common.
func (n *notes) isComplete() bool {
	if !n.onlyFinds || n.trails[firstPath].way == nil || len(n.records) == 0 {
		return false
	}
	last := &n.records[len(n.records)-1]
	return last.key[0] == entries && last.value != "" && meta.Type(last.value[0]) == meta.TypeFile
}

// rehearseWrite reads what a write will, whether or not it is going to be refused.
func (r *reader) rehearseWrite(round *variant.Round, position int) {
	c := &round.Writes[position]
	r.notes.onlyFinds = c.Op == meta.OpAcquire || c.Op == meta.OpOpen
	if isInSession(c) {
		r.session(c.Session)
	}
	if isInSession(c) && c.Op.NeedsID() {
		r.value(r.retryKey(c.Session, c.ID))
	}
	if c.Lease != 0 {
		r.value(r.key(leases, c.Lease))
	}
	if c.Op == meta.OpOpen || c.Op == meta.OpCreate && c.Flags&meta.AndOpen != 0 {
		r.newHandle(c.Session, &round.Seed, position)
	}
	if c.Cached != 0 {
		r.rehearseGivingUp(c)
	}
	if c.Op == meta.OpDropTrash {
		r.rehearseDrop(r.value(r.trashPosition(c)))
	}
	var subject, target found
	r.resolvePaths(c, &subject, &target)
	if subject.refusal != meta.OK || target.refusal != meta.OK {
		return
	}
	if c.Op == meta.OpPin && c.Cursor != 0 {
		r.rehearsePin(c)
	}
	if c.Op == meta.OpRename {
		r.guessMove(subject.place, target.place)
		r.rehearseProtection(c, &subject, &target)
	}
	switch shapeOf(c) {
	case aPlace, twoPlaces, subjectAndPlace:
		r.rehearseEntry(&subject)
		r.rehearseEntry(&target)
	case aClosingHandle:
		r.largeXattrsOf(&subject.node)
	case aSubject:
		r.rehearseChange(c, &subject)
	}
}

// guessMove does not wait for the next pass to learn whether a directory moves, since the plans of later rounds are being made meanwhile.
func (r *reader) guessMove(from, to place) {
	value := r.valueNow(r.named(directories, from.name, from.directory))
	if value != "" {
		var n node
		n.read(value)
		r.cache.movingTo(to).Store(r.describe(&n, to))
	}
}

// rehearseEntry is for a place that may gain or lose an entry.
func (r *reader) rehearseEntry(f *found) {
	if len(f.way) == 0 {
		return
	}
	r.rehearseWay(f.way[len(f.way)-1:])
	r.largeXattrsOf(&f.node)
	if f.isVault() {
		r.rehearseWay(f.way)
	}
	r.hasJob(&f.node)
}

func (r *reader) rehearseChange(c *meta.Call, f *found) {
	switch c.Op {
	case meta.OpOpen, meta.OpAcquire:
		return
	case meta.OpSetXattr, meta.OpRemoveXattr:
		r.largeXattr(&f.node, c.Name)
	case meta.OpRetain, meta.OpHold, meta.OpMakeVault, meta.OpPin:
		r.rehearseWay(f.way)
	case meta.OpUnhold:
		r.rehearseParent(f.anchor.firstPinned)
		if f.anchor.firstPinned != f.anchor.lastPinned {
			r.parentAfter(f.inode, f.anchor.firstPinned)
		}
	case meta.OpClose:
		r.largeXattrsOf(&f.node)
	}
	if f.membership != outside && mayReclassify(c) {
		r.rehearseWay(f.way)
	}
	r.hasJob(&f.node)
	if f.links > 1 {
		r.rehearseSpread(c, f)
	}
	if f.links > 1 && (c.Op == meta.OpRetain || c.Op == meta.OpHold || c.Op == meta.OpUnhold) {
		r.rehearseReach(c, f)
	}
}

// rehearsePin is for a Pin that has a cursor.
func (r *reader) rehearsePin(c *meta.Call) {
	var f found
	if !r.load(&f, r.key(sharedFiles, c.At)) {
		return
	}
	r.rehearseParent(r.parentFrom(f.inode, c.Cursor))
	if f.anchor.lastPinned != 0 {
		r.rehearseParent(r.parentAfter(f.inode, f.anchor.lastPinned))
	}
}

// rehearseParent is given 0 for none.
func (r *reader) rehearseParent(parent uint64) {
	if parent != 0 {
		r.rehearseWay(r.nearWay(parent))
	}
}

// rehearseProtection is for a Rename. A plan does not know the time, but only an override moves a retention that lasts.
func (r *reader) rehearseProtection(c *meta.Call, subject, target *found) {
	if overridesGovernance(c) {
		r.rehearseWay(subject.way)
	}
	if overridesGovernance(c) || c.Flags&(meta.AndRetain|meta.AndHold) != 0 {
		r.rehearseWay(target.way)
	}
}

// rehearseReach brings the records of the directories above a file's places into the cache. Like rehearseSpread, it takes no notes.
func (r *reader) rehearseReach(c *meta.Call, f *found) {
	notes := r.notes
	r.planning = false
	r.consult(nil)
	for _, into := range r.countReach(f.inode, spreadLimit(c)).ways() {
		r.rehearseWay(into)
	}
	r.consult(notes)
	r.planning = true
}

// rehearseSpread brings the directories above a file's places into the cache. It takes no notes, which would be too many to search.
func (r *reader) rehearseSpread(c *meta.Call, f *found) {
	left := spreadLimit(c)
	if f.links-1 > uint64(left) || r.first(startOf(watches), endOf(watches)).Key == "" {
		return
	}
	notes := r.notes
	r.planning = false
	r.consult(nil)
	for _, backlink := range r.backlinksAfter(f.inode, place{}, int(f.links)) {
		p := placeIn(backlink.Key)
		if p != f.place && left > 0 {
			r.climb(r.directoryNumbered(p.directory), min(left, meta.MaxSteps))
			left -= len(r.path)
		}
	}
	r.consult(notes)
	r.planning = true
}

// rehearseWay reads the records of directories that a write may amend.
func (r *reader) rehearseWay(w way) {
	for _, d := range w {
		r.value(r.named(directories, d.place.name, d.place.directory))
	}
}

// rehearsePurge reads about what the next purge will. It takes no notes of handles, which would be too many to search.
func (r *reader) rehearsePurge(w *writer, leaseTime uint64) {
	r.planning = false
	r.consult(nil)
	g := readGlobals(r.value(startOf(globalTable)))
	r.rehearseEndedSessions(w.indexes, g.sessionCursor, w.lastPurged.Load())
	r.rehearseJobs(g.jobCursor)
	r.rehearseLapse(*w.trashFloor.Load(), leaseTime)
	r.planning = true
}

func (r *reader) rehearseEndedSessions(x indexes, cursor uint64, lastPurged *string) {
	var f found
	var first string
	for left := meta.PurgeWork; left > 0; left-- {
		next, ok := r.nextAfter(x.listed.First, endedSessions, cursor)
		if !ok || next.Key == first {
			return
		}
		if first == "" {
			first = next.Key
		}
		cursor = numberIn(next.Key, 0)
		start, end := r.under(handles, cursor)
		if lastPurged != nil && *lastPurged < end {
			start = max(start, *lastPurged)
		}
		for _, open := range r.collect(nil, start, end, left) {
			r.findClosing(&f, readHandle(open.Value))
			r.largeXattrsOf(&f.node)
			left--
		}
	}
}

func (r *reader) rehearseJobs(cursor uint64) {
	upcoming := r.collect(nil, r.key(jobs, cursor+1), endOf(jobs), meta.PurgeTurns+1)
	if len(upcoming) <= meta.PurgeTurns {
		upcoming = r.collect(upcoming, startOf(jobs), r.key(jobs, cursor+1), meta.PurgeTurns+1-len(upcoming))
	}
	for _, record := range upcoming {
		d := r.directoryNumbered(numberIn(record.Key, 0))
		if d != nil {
			r.rehearseTurn(d.place)
			continue
		}
		turns := meta.PurgeTurns/len(upcoming) + 1
		for _, backlink := range r.backlinksAfter(numberIn(record.Key, 0), readJob(record.Value).position, turns) {
			r.rehearseTurn(placeIn(backlink.Key))
		}
	}
}

func (r *reader) rehearseTurn(p place) {
	near := r.nearWay(p.directory)
	if len(near) > 0 && near[0].inode != meta.Root {
		r.value(r.key(jobs, near[0].inode))
	}
}
