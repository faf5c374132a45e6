package archive

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// This file decides what each inode was, so that all its names get the same.

const (
	// purgeRest and purgeLooks bound the wait for the record of an orphan whose holder's session has just ended.
	purgeRest  = 250 * time.Millisecond
	purgeLooks = 8
)

var (
	errAgeless    = errors.New("it has only grown since that time, and the trash does not show whether it existed then; name the file itself to undo that")
	errAgeGuessed = errors.New("it is back, but may be longer or shorter than it should be: it grew after that time, and the trash does not show whether it existed then")
	errNoEnd      = fmt.Errorf("%w: it is back as it was removed, but was open then, and the trash lacks what may have been saved later", meta.NotFound)
	errWasPrivate = fmt.Errorf("%w: its former contents were in a more private directory; bring them back by the path that they had there", meta.AccessDenied)
)

// inodes is what the survey has learnt. Only the survey changes it, but for the copies that have been made.
type inodes struct {
	since time.Time
	// files has those that had several names, or have changed since that time.
	files map[uint64]*biography
	cells map[int]*cellHistory
	// lastOverwrites has the latest among the records of each file's overwrites before that time.
	lastOverwrites map[uint64]overwrite
}

// cellHistory places the given time among a cell's numbers, which rise. So it tells whether an inode is older.
type cellHistory struct {
	lastBefore, firstSince uint64
	// lastBeforeTime is when lastBefore was drawn.
	lastBeforeTime int64
	// hadRules7 says that a record shows the cell to have followed those, or later ones, by the given time.
	hadRules7 bool
}

// biography is what is known of one inode from all its names.
type biography struct {
	// first is its earliest record, and firstInPlace the earliest of those that were chosen for names which it still has.
	first, firstInPlace *trashed
	// last has its latest record for each of its contents.
	last map[contents]*trashed
	// isShared says that it has had several names at once.
	isShared bool
	// steps has all its records, by the version that each one's write found.
	steps map[uint64]*trashed
	// links are the steps in order.
	links    []chainLink
	chaining sync.Once
	// liveIn has the directory of each name that it has in the tree.
	liveIn []*generation
	// names has the record of each name that is to come back, if it has had several.
	names []*trashed
	// exposures has the worst among those, by the version of the record that they come back as.
	exposures memo[uint64, exposure]

	// firstEnded is closed once its first name has been dealt with. It belongs to the second walk.
	firstEnded chan struct{}

	// mu is held while a copy is sought or made. Copies are by the version of their record.
	mu     sync.Mutex
	copies map[uint64]*meta.Attr
	// successors bear names that it had, and so may be another run's copies.
	successors map[uint64]*meta.Attr
}

// isRecordedUpTo reports whether every change between a record and a later state has left a record too. It then gained no name meanwhile.
func (b *biography) isRecordedUpTo(from *trashed, to *meta.Attr) bool {
	b.chaining.Do(b.chain)
	byVersion := func(l chainLink, version uint64) int { return cmp.Compare(l.Attr.Version, version) }
	first, _ := slices.BinarySearchFunc(b.links, from.Attr.Version+1, byVersion)
	end, _ := slices.BinarySearchFunc(b.links, to.Version, byVersion)
	if first >= end {
		return to.Ctime == from.Time
	}
	last := b.links[end-1]
	return b.links[first].Attr.Ctime == from.Time && last.unbrokenFrom <= first && to.Ctime == last.Time
}

// chainLink is a step. Each step since the one at unbrokenFrom, up to this one, found the inode as the step before had left it.
type chainLink struct {
	*trashed
	unbrokenFrom int
}

// chain is done once, after the survey, since each of many thousands of names asks about the same steps.
func (b *biography) chain() {
	for i, version := range slices.Sorted(maps.Keys(b.steps)) {
		link := chainLink{b.steps[version], i}
		if i > 0 && link.Attr.Ctime == b.links[i-1].Time {
			link.unbrokenFrom = b.links[i-1].unbrokenFrom
		}
		b.links = append(b.links, link)
	}
}

// hasAllNamesInTree takes the earliest state that is known of the inode. A record does not say where its other names were.
func (b *biography) hasAllNamesInTree(a *meta.Attr) bool {
	return !b.isShared || b.first == nil && uint64(len(b.liveIn)) >= a.Nlink
}

type contents struct {
	size   uint64
	digest meta.Digest
	// locator counts only where there is no digest.
	locator string
}

func contentsOf(a *meta.Attr) contents {
	if a.Digest == (meta.Digest{}) {
		return contents{size: a.Size, locator: a.Locator}
	}
	return contents{size: a.Size, digest: a.Digest}
}

func hasSameContents(a, b *meta.Attr) bool { return isAlike(a, b) && contentsOf(a) == contentsOf(b) }

func newInodes(c *client.Client, since time.Time) inodes {
	n := inodes{since: since, files: map[uint64]*biography{}, cells: map[int]*cellHistory{}, lastOverwrites: map[uint64]overwrite{}}
	for cell := range c.Cells() {
		n.cells[cell] = &cellHistory{firstSince: math.MaxUint64}
	}
	return n
}

// isRecent reports whether there is a given time, and another is not before it.
func (n *inodes) isRecent(nanos int64) bool {
	return !n.since.IsZero() && !time.Unix(0, nanos).Before(n.since)
}

func (n *inodes) noteClock(a *meta.Attr) {
	c, number := n.cells[meta.CellOf(a.Inode)], a.Version&meta.MaxNumber
	switch {
	case c == nil || number == 0 || a.Inode == meta.Root:
	case n.isRecent(a.Ctime):
		c.firstSince = min(c.firstSince, number)
	default:
		c.lastBefore = max(c.lastBefore, number)
		c.lastBeforeTime = max(c.lastBeforeTime, a.Ctime)
	}
}

// existed reports whether an inode did at the given time. Where its number does not tell, its atime is taken for its birth, since no read changes that.
func (n *inodes) existed(a *meta.Attr) bool {
	c, number := n.cells[meta.CellOf(a.Inode)], a.Inode&meta.MaxNumber
	return !n.since.IsZero() && c != nil && (number <= c.lastBefore || number < c.firstSince && !n.isRecent(a.Atime))
}

// isAgeless reports whether neither an inode's number nor its atime tells if it existed at the given time. It takes its earliest state.
// Any change since may have set an old atime. A recent one is a birth if the file was written after it, and may else be from a touch.
func (n *inodes) isAgeless(a *meta.Attr) bool {
	c, number := n.cells[meta.CellOf(a.Inode)], a.Inode&meta.MaxNumber
	return c != nil && c.lastBefore < number && number < c.firstSince && (!n.isRecent(a.Atime) || a.Atime >= a.Mtime)
}

// mayBeFirstFilling reports whether an overwrite may only have filled a file that was made since. If it proves older, its biography has the record.
func (n *inodes) mayBeFirstFilling(t *trashed) bool {
	return t.isFilling() && n.isRecent(t.Attr.Atime)
}

// mayHaveExisted reports whether a live file has records, of which the first leaves its age open.
func (n *inodes) mayHaveExisted(live *meta.Attr) bool {
	first := n.earliestOf(live.Inode)
	return first != nil && n.isAgeless(&first.Attr)
}

// earliestOf returns nil unless the survey has kept a record of an inode.
func (n *inodes) earliestOf(inode uint64) *trashed {
	if n.files[inode] == nil {
		return nil
	}
	return n.files[inode].first
}

func (n *inodes) of(inode uint64) *biography {
	if n.files[inode] == nil {
		n.files[inode] = &biography{
			last: map[contents]*trashed{}, steps: map[uint64]*trashed{}, successors: map[uint64]*meta.Attr{}, copies: map[uint64]*meta.Attr{},
		}
	}
	return n.files[inode]
}

func earlier(known, t *trashed) *trashed {
	if known == nil || t.Version < known.Version {
		return t
	}
	return known
}

func (b *biography) add(t *trashed) {
	t = t.detached()
	b.first = earlier(b.first, t)
	b.isShared = b.isShared || t.Shared
	b.steps[t.Attr.Version] = t
	if known := b.last[contentsOf(&t.Attr)]; known == nil || t.Version > known.Version {
		b.last[contentsOf(&t.Attr)] = t
	}
}

// survey learns of the inodes in a tree. What cannot be listed is left for the second walk to name.
func (u *undeleter) survey(above []*walk.Entry, top *walk.Entry) error {
	for _, dir := range above {
		if live := pastOf(dir).live; live != nil {
			u.inodes.noteClock(live)
		}
	}
	err := u.note(top)
	if err == nil {
		err = u.walk(top, u.note, func(*walk.Entry, error) error { return nil })
	}
	if err != nil || u.how.Since.IsZero() || !u.bulk.Client().SeesAllTrash() {
		return err
	}
	return u.surveyElsewhere()
}

func (u *undeleter) note(e *walk.Entry) error {
	n := &u.inodes
	err := u.past.each(u.ctx, pastOf(e), func(t trashed) error {
		n.noteClock(&t.Attr)
		n.noteOverwrite(t.Trashed)
		hasStory := t.Shared || n.isRecent(t.Attr.Ctime) || !t.isRemoval() && n.isRecent(t.Time)
		if hasStory && t.isSince(n.since) && !isDirectory(&t.Attr) {
			n.of(t.Attr.Inode).add(&t)
		}
		return nil
	})
	u.noteChoice(e)
	return e.About(err)
}

func (u *undeleter) noteChoice(e *walk.Entry) {
	p, n := pastOf(e), &u.inodes
	if p.file != nil && p.file.Shared {
		b := n.of(p.file.Attr.Inode)
		b.names = append(b.names, p.file.detached())
	}
	if p.live == nil {
		return
	}
	n.noteClock(p.live)
	if isDirectory(p.live) {
		return
	}
	isOwn := p.bearer != nil && p.bearer.Attr.Inode == p.live.Inode
	if isOwn && p.file != nil {
		b := n.of(p.live.Inode)
		b.firstInPlace = earlier(b.firstInPlace, p.file.detached())
	}
	if p.file != nil && p.live.Nlink > 1 || u.mayHaveChanged(e) {
		b := n.of(p.live.Inode)
		b.liveIn, b.isShared = append(b.liveIn, p.liveIn), b.isShared || p.live.Nlink > 1
	}
	u.noteSuccessor(p)
}

func (u *undeleter) noteSuccessor(p *past) {
	if !u.inPlace || p.bearer == nil || p.live == nil || p.live.Inode == p.bearer.Attr.Inode {
		return
	}
	b := u.inodes.files[p.bearer.Attr.Inode]
	if b != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.successors[p.live.Inode] = detached(p.live)
	}
}

// mayHaveChanged reports whether a live file with no record under its name is to be undone, if it was overwritten under another.
func (u *undeleter) mayHaveChanged(e *walk.Entry) bool {
	p := pastOf(e)
	isFile := p.live != nil && p.live.Type == meta.TypeFile && !p.isLink && p.liveIn.bar == nil
	return isFile && p.bearer == nil && p.passedOver == nil && (u.how.Replace || e.Parent == nil) && u.inodes.isRecent(p.live.Ctime)
}

// surveyElsewhere reads the whole trash of each cell in which a file changed before its first record in the tree, as by a name outside it.
func (u *undeleter) surveyElsewhere() error {
	cells := map[int]bool{}
	for inode, b := range u.inodes.files {
		if b.first == nil || u.inodes.isRecent(b.first.Attr.Ctime) && u.inodes.existed(&b.first.Attr) {
			cells[meta.CellOf(inode)] = true
		}
	}
	for cell := range cells {
		err := u.past.eachIn(u.ctx, cell, func(t *meta.Trashed) {
			u.inodes.noteClock(&t.Attr)
			u.inodes.noteOverwrite(t)
			b := u.inodes.files[t.Attr.Inode]
			if b != nil && t.Name != "" && u.inodes.isRecent(t.Time) {
				b.add(&trashed{Trashed: t, in: liveDirectory(t.Directory)})
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// subjectOf returns the record from which a name's file is brought back, or nil if there is nothing to do or to say.
// A live file that has none under this name stands for itself.
func (u *undeleter) subjectOf(e *walk.Entry) *trashed {
	p := pastOf(e)
	if !u.mayHaveChanged(e) || !u.inodes.existed(p.live) && !u.inodes.mayHaveExisted(p.live) {
		return p.file
	}
	if u.inodes.earliestOf(p.live.Inode) == nil && !p.isUnrecorded {
		return nil
	}
	return p.liveAsRecord()
}

func (p *past) liveAsRecord() *trashed {
	return &trashed{Trashed: &meta.Trashed{Attr: *p.live}, in: p.liveIn, isMadeUp: true}
}

// stateOf returns the record that a name's file comes back as. Doubt, unless nil, says why that may not be what was asked for.
func (u *undeleter) stateOf(own *trashed, e *walk.Entry) (state *trashed, doubt, err error) {
	state = u.agreedFor(own, pastOf(e).live)
	if !own.isRemoval() {
		state, doubt, err = u.whole(state, e)
	}
	if err == nil {
		state, err = u.allowedFor(own, state)
	}
	if err != nil {
		return nil, nil, err
	}
	if u.how.Since.IsZero() && state.MakesOrphan() {
		return u.asLastSaved(state)
	}
	earliest := cmp.Or(u.inodes.earliestOf(own.Attr.Inode), state)
	isUnrecorded := pastOf(e).isUnrecorded
	if !earliest.isMadeUp {
		isUnrecorded, err = u.lacksARecord(e, earliest.Trashed)
	}
	if isUnrecorded {
		doubt = errUnrecorded
	}
	return state, doubt, err
}

// allowedFor returns the state that a name may get in place of one which may have been in a more private directory.
func (u *undeleter) allowedFor(own, state *trashed) (*trashed, error) {
	isExposed, err := u.isEasierToReach(own.in, state.in)
	switch {
	case err != nil:
		return nil, err
	case !isExposed || state.Attr.Mode&anyRight == 0:
	case u.inodes.files[own.Attr.Inode].isRecordedUpTo(state, &own.Attr): // so it had this name too
	case !hasSameContents(&state.Attr, &own.Attr):
		return nil, errWasPrivate
	case letsInMore(&state.Attr, &own.Attr, anyRight, u.user.UID):
		return own, nil
	}
	return state, nil
}

// agreedFor returns the record on which the names of an inode agree: what it was at the given time. If it was nothing then,
// each keeps the contents with which it was removed, and gets the attributes that those had last.
func (u *undeleter) agreedFor(own *trashed, live *meta.Attr) *trashed {
	b := u.inodes.files[own.Attr.Inode]
	switch {
	case b == nil:
		return own
	case b.first != nil && (own.isMadeUp || u.inodes.existed(&b.first.Attr)):
		return b.first
	case b.firstInPlace != nil && live != nil && live.Inode == own.Attr.Inode:
		return b.firstInPlace
	}
	last := b.last[contentsOf(&own.Attr)]
	if last == nil || !own.Shared || last.Version < own.Version {
		return own
	}
	return last
}

// asLastSaved gives the record of a file that was removed while it was open the contents that were saved last.
func (u *undeleter) asLastSaved(t *trashed) (state *trashed, doubt, err error) {
	last, err := u.lastOfOrphan(t)
	if errors.Is(err, meta.AccessDenied) || errors.Is(err, meta.NotFound) {
		return t, errNoEnd, nil
	}
	if err != nil {
		return nil, nil, err
	}
	if last.Digest == meta.HiddenDigest {
		return t, errNoEnd, nil
	}
	if last.Size == 0 {
		return t, nil, nil // that is how the room of a removed log is freed
	}
	state = t.detached()
	a := &state.Attr
	if !hasSameContents(a, last) {
		a.UID, a.GID, a.Mode = last.UID, last.GID, last.Mode // those that guarded these contents
		// An orphan is in no vault, so its writer could not say whether a save was the last.
		state.IsPart = state.InVault
	}
	a.Size, a.Digest, a.Locator, a.Mtime = last.Size, last.Digest, last.Locator, last.Mtime
	return state, nil, nil
}

func (u *undeleter) lastOfOrphan(t *trashed) (*meta.Attr, error) {
	open, err := u.change(&meta.Request{Op: meta.OpStat, At: t.Attr.Inode})
	if !errors.Is(err, meta.NotFound) {
		return open, err
	}
	deadline, err := u.past.firstDeadline(meta.CellOf(t.Attr.Inode))
	for looks := 0; err == nil && looks < purgeLooks; looks++ {
		var end *meta.Trashed
		end, err = u.bulk.OrphansEnd(u.ctx, t.in.query, t.Trashed, deadline)
		if end != nil {
			return &end.Attr, nil
		}
		if err == nil {
			err = u.rest(purgeRest)
		}
	}
	if err == nil {
		err = meta.NotFound
	}
	return nil, err
}
