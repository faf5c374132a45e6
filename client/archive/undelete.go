package archive

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// Undelete walks a tree twice. Both walks decide what each name was (undeletename.go). The first changes nothing, and learns
// what each inode was (undeleteinode.go). The second brings back directories (undeletedir.go) and all else (undeletefile.go).
// See journal/undelete.md.

var errTargetTaken = fmt.Errorf("%w: something else has its name at the target", meta.Exists)

// Restoration says how Undelete works.
type Restoration struct {
	Session *client.Session
	// OpenStore is called if any file has contents, and again only after an outage.
	OpenStore func() (*blob.Store, error)
	// Since, unless zero, chooses for each name what the first removal or overwrite from then on took, and not the last.
	Since time.Time
	// Replace also gives the files that a tree still has what they held at that time.
	Replace bool
}

// undeleter is one run of Undelete. It deposits as Put does, from records in place of local files.
type undeleter struct {
	*putter
	past *pastReader
	how  *Restoration
	// opening guards the Store, and unopened, which says why there is none.
	opening  sync.Mutex
	unopened error
	user     meta.User
	inPlace  bool
	// topDepth tells the directories above the top from those of its tree.
	topDepth int
	// wantsDirectory says that the top's path ends with a slash.
	wantsDirectory bool
	// closedTop is the top, if its copy lies outside some directory that kept it private.
	closedTop *past
	// copiesHiddenNames says that the survey has met a name which the top's own mode would show to somebody new.
	copiesHiddenNames atomic.Bool
	inodes            inodes
	// copyIn is the directory that holds the top's copy. It is nil in place.
	copyIn *generation
	// facts are by cell, and passages by the inode of a live directory.
	facts    memo[int, *cellFacts]
	passages memo[uint64, passage]
	// dropped reads what has been dropped from the trash, once.
	dropped func() *droppedNote
	// isSurveyed says that the first walk has ended.
	isSurveyed bool
	// warn tells of what fails no run. warnOfUnknownOpenings does so once.
	warn                  func(error)
	warnOfUnknownOpenings func()
	// linksBehind has what linksBeneath has found, by directory. Searching guards it.
	linksBehind map[uint64]map[uint64][]*generation
	searching   sync.Mutex
	// hasFound says that the walk has met something to bring back, or that is back.
	hasFound bool
}

// Undelete brings back what was removed at or beneath a path, or a file's former contents, as new files at the path to.
// It leaves alone what is there already, so a run that was killed is resumed by another. Whatever should come back and cannot fails.
func Undelete(ctx context.Context, how *Restoration, path, to string, o Observer) (Totals, error) {
	u := &undeleter{putter: newPutter(&Deposit{Session: how.Session}, o), how: how, inPlace: to == "" || to == path, wantsDirectory: namesDirectory(path)}
	u.past, u.user, u.isMeant = newPastReader(ctx, u.bulk), u.bulk.Client().User(), u.wasListed
	u.inodes, u.linksBehind = newInodes(u.bulk.Client(), how.Since), map[uint64]map[uint64][]*generation{}
	u.past.traitsOf = u.traitsOf
	u.dropped = sync.OnceValue(func() *droppedNote { return droppedIfKnown(ctx, u.bulk.Client()) })
	u.warn = func(doubt error) { warn(o, doubt) }
	u.warnOfUnknownOpenings = sync.OnceFunc(func() { warn(o, walk.About(path, errOpeningUnknown)) })
	top, err := u.past.top(ctx, path, o)
	if err != nil {
		return Totals{}, err
	}
	u.topDepth = top.Depth
	err = u.run(ctx, func() error { return top.About(u.restore(top, to)) })
	if err == nil && !u.hasFound {
		err = top.About(cmp.Or(pastOf(top).displacement(), u.past.unheard, ErrNotInTrash))
	}
	return u.totals(), err
}

func (u *undeleter) restore(top *walk.Entry, to string) error {
	// above begins with the root.
	var above []*walk.Entry
	for dir := pastOf(top).above; dir != nil; dir = pastOf(dir).above {
		above = slices.Insert(above, 0, dir)
	}
	err := u.decideTop(above, top)
	if err == nil {
		err = u.survey(above, top)
	}
	u.isSurveyed = true
	if err == nil {
		err = u.examineUnrecorded(top)
	}
	if err != nil {
		return err
	}
	u.replacing.isAsked = u.how.Replace || u.inPlace && pastOf(top).model == nil
	in := readyDirectory(&meta.Attr{Inode: meta.Root, Type: meta.TypeDirectory})
	for _, dir := range above {
		in = u.plan(dir, in, path.Base(dir.Name))
	}
	name := path.Base(top.Name)
	if !u.inPlace && (top.IsDir() || u.subjectOf(top) != nil) {
		err = walk.About(to, u.outlast(func() (err error) {
			in, name, err = u.locate(above, top, to)
			return err
		}))
	}
	if err == nil {
		err = u.visit(top, in, name)
	}
	if err == nil {
		err = u.walk(top, func(e *walk.Entry) error { return u.visit(e, pastOf(e.Parent).target, e.Name) }, u.leave)
	}
	if err != nil {
		return err
	}
	for _, dir := range slices.Backward(above) {
		u.end(pastOf(dir).target)
	}
	return nil
}

func (u *undeleter) openStore() error {
	u.opening.Lock()
	defer u.opening.Unlock()
	if u.Store == nil && (u.unopened == nil || client.IsOutage(u.unopened)) {
		u.Store, u.unopened = u.how.OpenStore()
	}
	return u.unopened
}

// walk visits what is beneath the top, once it has been decided.
func (u *undeleter) walk(top *walk.Entry, visit func(*walk.Entry) error, leave func(*walk.Entry, error) error) error {
	w := u.past.walker(u.decidePage)
	w.Visit, w.Leave = visit, leave
	return w.Walk(u.ctx, top)
}

// locate finds the directory in which a copy is to be. A removed one that is above the original too comes back as it was.
func (u *undeleter) locate(above []*walk.Entry, top *walk.Entry, to string) (*restoredDirectory, string, error) {
	plain, err := u.past.withoutDotDot(u.ctx, to)
	if err != nil {
		return nil, "", err
	}
	for _, dir := range above {
		p := pastOf(dir)
		if p.live == nil && p.model != nil && strings.HasPrefix(path.Join("/", plain), dir.Name+"/") {
			u.begin(p.target)
			<-p.target.ready
			if p.target.attr == nil {
				return nil, "", cmp.Or(u.ctx.Err(), error(meta.NotFound))
			}
		}
	}
	e := &placing{Entry: new(walk.Entry), in: new(destination)}
	if pastOf(top).model != nil {
		e.Attr.Type = meta.TypeDirectory
	}
	err = u.locateTop(u.ctx, e, to)
	if err != nil {
		return nil, "", err
	}
	u.copyIn = liveDirectory(e.in.attr.Inode)
	isExposed, err := u.leavesAGate(top, e.in.attr)
	if err == nil && !isExposed && u.copiesHiddenNames.Load() {
		var isShut bool
		isShut, err = u.shutsIn(u.copyIn, u.user.UID)
		isExposed = !isShut
	}
	if isExposed {
		u.closedTop = pastOf(top)
	}
	in := readyDirectory(e.in.attr)
	in.inVault = e.in.inVault
	return in, e.name, err
}

// visit starts what has been decided for a name.
func (u *undeleter) visit(e *walk.Entry, in *restoredDirectory, name string) error {
	p := pastOf(e)
	u.hasFound = u.hasFound || p.isBack
	u.noteSuccessor(p) // another run may have made it since the survey
	if e.IsDir() {
		dir := u.plan(e, in, name)
		if u.wantsForItself(e) {
			u.hasFound = true
			u.begin(dir)
		}
	}
	subject := u.subjectOf(e)
	if subject != nil {
		u.hasFound = true
		u.begin(in)
		file := in.place(e, name, &subject.Attr)
		start := func() { u.startEntry(file, in, subject) }
		if isPartial(file.Entry) {
			in.postponed = append(in.postponed, start)
		} else {
			start()
		}
	}
	if !e.IsDir() {
		return cmp.Or(u.passOver(e, in, p.passedOver), u.ctx.Err())
	}
	return u.ctx.Err()
}

func (u *undeleter) leave(e *walk.Entry, failure error) error {
	p := pastOf(e)
	u.end(p.target)
	if p.target.hasNamed {
		p.target.parent.hasNamed = true
	}
	if failure == nil && p.target.hasNamed && p.model == nil {
		return nil // the paths beneath it have said all
	}
	return u.passOver(e, p.target.parent, cmp.Or(failure, p.passedOver))
}

// passOver names an entry that does not come back, unless there is no reason.
func (u *undeleter) passOver(e *walk.Entry, in *restoredDirectory, reason error) error {
	if reason != nil {
		u.hasFound, in.hasNamed = true, true
	}
	return fail(u.ctx, u.o, e, reason)
}
