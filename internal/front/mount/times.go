package mount

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file is about a file's times. On a local disk a write sets them, and a close changes neither. Here a draft
// has the mtime, which reaches the cell only with its save. The cell's ctime is that of the save, and rightly so for
// other machines, which see the change only then. This machine goes on showing the ctime of the write.
//
// When drafts are merged, the latest of all machines' writes and settings of the mtime decides, in whatever order they are saved.
// If that is a setting, its time stands. If it is a write, the merge is dated with the present, so that no two versions share
// an mtime. So each save records when its latest such event was, and a merge compares that with its own.

const (
	setsAtime = meta.SetAtime | meta.SetAtimeNow
	setsMtime = meta.SetMtime | meta.SetMtimeNow
)

// ownTimes are a file's times as this machine shows them.
type ownTimes struct {
	// version is the file's in the cell, as of which they hold.
	version uint64
	ctime   int64
	// mtime is shown in place of savedMtime. They differ if the cell dated a save itself, as it may for a writer who is not the owner.
	mtime, savedMtime int64
}

func (t *ownTimes) mtimeOf(attr *meta.Attr) int64 {
	if attr.Mtime == t.savedMtime {
		return t.mtime
	}
	return attr.Mtime
}

// laterTimes are those that another client has set since the draft's last change. They stand, as they would on a local disk.
type laterTimes struct {
	// changes counts those of the node's drafts, and checked is that count as of when the cell was last asked, by keepAsking.
	changes, checked uint64
	// checkedMtime is the one that the cell showed then.
	checkedMtime int64
	// set says which there are, and dates has the mtime.
	set   meta.Set
	dates contents.Dates
	// withSave says that the mtime has changed since then too, but so have the contents. Only their history can say why.
	withSave bool
	// replacedMtime and replacedCtime are the file's from before that save.
	replacedMtime, replacedCtime int64
}

// note follows a change of the attributes that the cell shows. In doubt the draft's own change
// counts as the later, since an earlier mtime over new contents would hide them from rsync and make.
func (t *laterTimes) note(before, after *meta.Attr, now int64) {
	if before.Size != after.Size || before.Digest != after.Digest || before.Locator != after.Locator {
		t.set &^= meta.SetMtime // the merge will date the draft
		t.withSave = t.checked == t.changes
		t.replacedMtime, t.replacedCtime = before.Mtime, before.Ctime
	} else if t.checked == t.changes && before.Mtime != after.Mtime {
		t.takeOver(contents.Dates{Mtime: after.Mtime, Decided: now, IsBound: true})
	}
	if t.checked == t.changes && before.Atime != after.Atime {
		t.set |= meta.SetAtime
	}
}

func (t *laterTimes) takeOver(dates contents.Dates) {
	t.set |= meta.SetMtime
	t.dates = dates
}

// supersede is for a change of the draft that gives it some times anew.
func (t *laterTimes) supersede(times meta.Set) {
	t.changes++
	t.set &^= times
	t.withSave = t.withSave && times&meta.SetMtime == 0
}

// over returns a draft with these times.
func (t *laterTimes) over(d draft) *draft {
	if t.set&meta.SetMtime != 0 {
		d.mtime = t.dates.Mtime
		d.keep |= meta.SetMtime
	}
	d.keep &^= t.set & meta.SetAtime // the cell has it already
	return &d
}

func (n *node) draftToSave() *draft {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.later.over(*n.draft)
}

// datesOfSave leaves out the mtime if the cell may date the draft's save itself, and that will stand. Decided is then the time that it is offered.
func (fs *filesystem) datesOfSave(n *node) contents.Dates {
	n.mu.Lock()
	d, later := *n.draft, n.later
	n.mu.Unlock()
	isSet := later.over(d).keep&meta.SetMtime != 0
	mayGive := fs.maySetTimes(d.author, n) || fs.shared && isSet
	switch {
	case !mayGive && isSet:
		return contents.Dates{Decided: d.decided}
	case !mayGive:
		return contents.Dates{Decided: d.mtime}
	case later.set&meta.SetMtime != 0:
		return later.dates
	}
	return contents.Dates{Mtime: d.mtime, Decided: d.decided, IsOfMerge: !isSet && d.mtime != d.decided}
}

// settingAfter finds whether a file's mtime was set after some moment, which came before its last save. That has some dates.
// Touched is the cell's record of a setting since that save. Rules 8 keep none, so it is nil there.
func (t *laterTimes) settingAfter(moment, now int64, file *meta.Attr, saved contents.Dates, touched *int64) (_ contents.Dates, found bool) {
	sinceSave := contents.Dates{Mtime: file.Mtime, Decided: now, IsBound: true}
	isRecorded := saved.Mtime == file.Mtime && saved.Decided != 0
	switch {
	case touched != nil && *touched != 0 && !(isRecorded && saved.IsSet()): // a mount repeats a setting that the cell denied to its save
		return sinceSave, true
	case isRecorded:
		wasThere := saved.IsBound && file.Mtime == t.checkedMtime
		return saved, saved.IsSet() && saved.Decided > moment && !wasThere
	case touched != nil:
		return sinceSave, saved.Decided == 0 && !t.isTimeOfWrite(moment, file) // it then counts as set with the save
	case saved.Mtime == 0:
		return sinceSave, !t.mayBeOfSave(moment, file, saved.Decided)
	}
	return sinceSave, true
}

// isTimeOfWrite judges the mtime that a save without a list has given. The cell's own time is one, and so is a client's that is as exact and recent.
func (t *laterTimes) isTimeOfWrite(moment int64, file *meta.Attr) bool {
	return file.Mtime == file.Ctime || t.isRecent(file) && (file.Mtime > moment || file.Mtime%int64(time.Microsecond) != 0)
}

// isRecent reports whether a file's mtime lies between the contents that its save replaced and that save.
func (t *laterTimes) isRecent(file *meta.Attr) bool {
	return min(t.replacedMtime, t.replacedCtime)-int64(maxSkew) <= file.Mtime && file.Mtime <= file.Ctime+int64(maxSkew)
}

// wasWrittenAfter reports whether a save with some dates ends with a write that came after some moment.
func (t *laterTimes) wasWrittenAfter(moment int64, saved contents.Dates) bool {
	if saved.Decided == 0 {
		return t.withSave
	}
	return saved.Decided > moment && (saved.Mtime == 0 || !saved.IsSet())
}

// mayBeOfSave guesses, under rules 8, whether a file's mtime may come from a save that has recorded none. Written is when that save's draft was last
// written, or 0. The cell takes that time if it lies between the former mtime and its own present, and otherwise dates the save itself.
func (t *laterTimes) mayBeOfSave(moment int64, file *meta.Attr, written int64) bool {
	isCells := file.Mtime == file.Ctime
	if isCells && file.Atime == file.Mtime && file.Ctime != t.replacedCtime {
		return false // a touch gives the atime too, and a save does not
	}
	if written != 0 {
		return file.Mtime == written || isCells && (file.Mtime < written || written <= t.replacedMtime)
	}
	return t.isTimeOfWrite(moment, file)
}

// maySetTimes takes nil for the certificate's user.
func (fs *filesystem) maySetTimes(user *meta.User, n *node) bool {
	if user == nil {
		user = new(fs.cell.client.User())
	}
	return user.UID == 0 || user.UID == n.stored().UID
}

// cellTime clamps a time to the range that the cell can hold, as Linux does for its own file systems.
func cellTime(seconds uint64, nanos uint32) int64 {
	const limitSeconds = math.MaxInt64/int64(time.Second) - 1
	clamped := min(max(int64(seconds), -limitSeconds), limitSeconds)
	if clamped == -limitSeconds || clamped == limitSeconds {
		nanos = 0
	}
	return clamped*int64(time.Second) + int64(nanos)
}

// advanceTimes follows a change of the attributes that the cell shows. It needs mu.
func (n *node) advanceTimes(before *meta.Attr) {
	t := &n.times
	switch {
	case t.version == n.attr.Version, n.saving, n.closing > 0 && isOnlyStamped(before, &n.attr):
	case t.ctime == before.Ctime:
		t.ctime = n.attr.Ctime
	default:
		t.ctime = max(n.attr.Ctime, t.ctime+1) // the clock may be a little ahead of the cell's
	}
	t.version = n.attr.Version
}

func isOnlyStamped(before, after *meta.Attr) bool {
	unstamped := *after
	unstamped.Ctime = before.Ctime
	return kernelAttr(unstamped) == kernelAttr(*before) && after.Digest == before.Digest && after.Xattrs == before.Xattrs
}

// stamp dates a change that this machine makes to a draft. It needs mu.
func (n *node) stamp() int64 {
	n.times.ctime = max(n.clock.now(), n.times.ctime+1) // the clock may be a little behind the cell's
	return n.times.ctime
}

// date is stamp for a change of a draft's contents, or of its mtime to the present. It needs mu.
func (n *node) date(d *draft) {
	d.mtime = n.stamp()
	d.decided = d.mtime
	d.keep &^= meta.SetMtime
	n.later.supersede(meta.SetMtime)
}

// lastTouch returns what the cell has recorded of a setting of the mtime, or nil if it cannot say.
func (fs *filesystem) lastTouch(n *node) *int64 {
	reply, err := fs.reach(n, n.placeFor(anyThread), meta.Request{Op: meta.OpStat, Flags: meta.WithHistory}, fs.cell.do)
	if err != nil || reply.Attr.Mtime != n.stored().Mtime {
		return nil
	}
	return reply.Touched
}

// setMergedDraft is setDraft for one that has taken in another client's changes, which have some history.
func (n *node) setMergedDraft(d *draft, history contents.History, touched *int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.stamp()
	setting, isSet := n.later.settingAfter(d.decided, now, &n.attr, history.Dates, touched)
	switch {
	case d.base != contentOf(&n.attr): // the merge with a further save will decide
	case isSet && n.later.withSave:
		n.later.takeOver(setting)
	case n.later.wasWrittenAfter(d.decided, history.Dates):
		d.keep &^= meta.SetMtime
		d.decided = cmp.Or(history.Dates.Decided, now)
	}
	if d.keep&meta.SetMtime == 0 {
		d.mtime = now
	}
	n.draft = d
}

// whileSaving runs a save. What the cell shows meanwhile leaves the ctime as it is.
func (n *node) whileSaving(save func()) {
	n.mu.Lock()
	n.saving = true
	n.mu.Unlock()
	save()
	n.mu.Lock()
	n.saving = false
	n.mu.Unlock()
}

// whileClosing runs the close of a writer's handle in a vault, for which the cell stamps the file. That too leaves the ctime as it is.
func (n *node) whileClosing(closeAndRefresh func()) {
	n.mu.Lock()
	n.closing++
	n.mu.Unlock()
	closeAndRefresh()
	n.mu.Lock()
	n.closing--
	n.mu.Unlock()
}

// redate has the cell date a save that a wrong clock has dated. It needs the work lock.
func (fs *filesystem) redate(n *node, saved *draft, version uint64) {
	fs.Log.Warn("this machine's clock differs from the cell's, by which writes are dated from now on")
	if saved.keep&meta.SetMtime == 0 {
		fs.correctMtime(n, saved, meta.Request{Set: meta.SetMtimeNow, IfVersion: version, As: saved.author})
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.times = ownTimes{version: n.attr.Version, ctime: n.attr.Ctime}
}

// timesMissingFrom returns those that were set for a draft, and that its save has not given the file.
func (d *draft) timesMissingFrom(saved *meta.Attr) (missing meta.Set) {
	if d.mtime != saved.Mtime {
		missing |= meta.SetMtime
	}
	if d.atime != saved.Atime {
		missing |= meta.SetAtime
	}
	return missing & d.keep
}

// correctMtime reports no failure, since the contents are saved either way.
func (fs *filesystem) correctMtime(n *node, saved *draft, request meta.Request) {
	request.Op = meta.OpSetAttr
	reply, err := fs.reach(n, saved.handle.place, request, fs.cell.do)
	if err == nil {
		n.observe(&reply.Attr)
	}
}

// markTouch follows a touch of the mtime alone, which leaves the attributes of a save that the cell has dated. Rules 8, and mounts of 0.7.0, have only those.
// To give the same mtime again moves the ctime past it. It reports no failure, since the time is set either way.
func (fs *filesystem) markTouch(n *node, p place, touched *meta.Attr, user *meta.User) {
	if touched.Type != meta.TypeFile || touched.Size == 0 || !fs.shared && !fs.maySetTimes(user, n) {
		return
	}
	request := meta.Request{Op: meta.OpSetAttr, Set: meta.SetMtime, Mtime: touched.Mtime, IfVersion: touched.Version, As: fs.vetted()}
	reply, err := fs.reach(n, p, request, fs.cell.do)
	if err == nil {
		fs.observe(n, &reply.Attr)
	}
}

// timesOfDraft returns those of a request's times that describe unsaved contents, and so must wait for their save.
// It fails if those contents have been dropped, since the old ones would then pass for them. It needs the work lock.
func (fs *filesystem) timesOfDraft(n *node, request *meta.Request) (meta.Set, error) {
	writers := slices.DeleteFunc(n.openHandles(), func(h *handle) bool { return !h.writes() || h.released.Load() })
	if request.Set&setsMtime == 0 || len(writers) == 0 {
		return 0, nil
	}
	if n.draft == nil {
		failed := slices.IndexFunc(writers, func(h *handle) bool { return h.failure != nil })
		if failed >= 0 && request.Set&meta.SetMtime != 0 {
			return 0, writers[failed].failure
		}
		return 0, nil
	}
	err := fs.mayChange(n, request.As)
	if fs.maySetTimes(request.As, n) {
		return request.Set & (setsAtime | setsMtime), err
	}
	return request.Set & meta.SetMtimeNow, err // the cell judges the caller by the rest
}

// applyToDraft has the draft's save keep what a request has set. Deferred are the times that the cell has not been told.
func (n *node) applyToDraft(request *meta.Request, deferred meta.Set) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.draft == nil {
		return
	}
	d := *n.draft
	if request.Set&meta.SetMtime != 0 {
		d.mtime = request.Mtime
		d.decided = n.stamp()
		n.later.supersede(meta.SetMtime)
	} else if request.Set&meta.SetMtimeNow != 0 {
		n.date(&d)
	}
	if request.Set&setsAtime != 0 {
		d.keep &^= meta.SetAtime
		n.later.supersede(meta.SetAtime)
	}
	if deferred&setsAtime != 0 {
		d.keep |= meta.SetAtime
		d.atime = request.Atime
	}
	if deferred&meta.SetAtimeNow != 0 {
		d.atime = n.times.ctime
	}
	if request.Set&ownersOnly != 0 || deferred&setsAtime != 0 {
		d.author = request.As
		d.dropsPrivilege = d.dropsPrivilege && request.Set&meta.SetMode == 0
		d.keep |= request.Set & (meta.SetMode | meta.SetMtime)
	}
	n.draft = &d
}
