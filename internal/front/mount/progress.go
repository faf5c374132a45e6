package mount

import (
	"cmp"
	"math"
	"slices"
	"syscall"

	"ledgerline/client"
	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file decides whether a deposit is whole: its writers on this machine have all closed it, and there is no sign that one has failed or
// been killed. A part can be finished, and a locked file can never be mended. So no close undoes such a sign, and only a new copy does.
// whole.go tells the cell. All here needs the work lock, unless it takes that.

// deposit is what a node knows of its writers.
type deposit struct {
	// moments counts their opens, changes and closes.
	moments uint64
	// writers have a share in it. One that broke off stays after its release, since it has spoilt the others' work.
	writers []*handle
	told    verdict
	// known has the contents that this mount last found or saved, and any later ones that the cell may have taken from it.
	known []client.Content
	// replacedAt is when it last found others.
	replacedAt uint64
}

// meet comes before a writer opens the file or begins a draft.
func (d *deposit) meet(saved meta.Attr) {
	if !isAmong(d.known, saved) {
		d.known, d.replacedAt = []client.Content{contentOf(&saved)}, d.now()
	}
}

func (d *deposit) now() uint64 {
	d.moments++
	return d.moments
}

// progress is how far one writer has got. Its moments are its deposit's, and are 0 for what has not happened.
type progress struct {
	openedAt, firstChangeAt uint64
	// beganAt is when it opened the file or last emptied it.
	beganAt uint64
	// closedAt is its latest close after which the cell may have had the file as whole.
	closedAt uint64
	// sharedAt is when it last made or changed the file.
	sharedAt uint64
	// leftAt is when a close last left it unfinished for good, unless a change has followed.
	leftAt uint64
	// filled is a size up to which all bytes are its own.
	filled int64
	// unfinished says that it has a share, and that no close has finished that.
	unfinished bool
	// staysOpen says that its latest close is known not to have been the last.
	staysOpen bool
	// killed says that a signal has ended a process which had opened, changed or mapped the file.
	killed bool
	// killedEarly says that one has ended any process with the descriptor while the file was unchanged or empty, and that no call has changed it since.
	killedEarly bool
	// hasNewPages says that mappings have written since its latest close by a process that lives.
	hasNewPages bool
	// thread made the latest change, and belongs to process.
	thread, process uint32
	// changers have changed the file, and have not closed it since.
	changers []uint32
	// mappers may have the file mapped. Their heirs are among them as of newestWatched, which is from newestProcess,
	// and of when readerWatched was the handle's latest reader.
	mappers       watchList
	newestWatched string
	readerWatched uint32
	// failedChange is why its latest change failed, unless that asked for what no file can hold.
	// failedSync is why its latest fsync or close failed, unless a change has followed.
	failedChange, failedSync error
	// saved has the last contents with its changes that the cell confirmed, and any later ones that it may have taken.
	saved []client.Content
	// savedIn is the cell's handle with which it made the file, last saved it, or last said that it was whole.
	savedIn uint64
}

func (p *progress) hasShare() bool { return p.sharedAt != 0 }

func (p *progress) wasKilled() bool { return p.killed || p.killedEarly }

func (h *handle) noteAttached() {
	d, p := &h.node.deposit, &h.progress
	if h.writes() {
		d.meet(h.node.stored())
	}
	p.openedAt = d.now()
	p.beganAt = p.openedAt
}

// setback returns the failure at which the writer may have given up.
func (p *progress) setback() error { return cmp.Or(p.failedChange, p.failedSync) }

// setbackOfDraft returns that of any of its writers.
func (n *node) setbackOfDraft() (err error) {
	if n.edits != nil {
		for _, h := range n.edits.writers {
			err = cmp.Or(err, h.progress.setback())
		}
	}
	return err
}

// noteShare is for a writer that has made or changed the file.
func (h *handle) noteShare() {
	d, p := &h.node.deposit, &h.progress
	if vaulted := h.node.vaulted.Load(); vaulted != nil && !*vaulted {
		return
	}
	if !slices.Contains(d.writers, h) {
		d.writers = append(d.writers, h)
	}
	p.sharedAt, p.leftAt = d.now(), 0
	p.unfinished = true
}

// noteMade is for the writer of a new file, which is a part from the start. It takes the work lock.
func (h *handle) noteMade() {
	h.node.work.Lock()
	defer h.node.work.Unlock()
	h.noteShare()
	h.progress.saved, h.progress.savedIn = []client.Content{{}}, h.id
}

// noteChange follows a change of the contents, even one that failed.
func (h *handle) noteChange(err error) {
	p := &h.progress
	if err == syscall.EOPNOTSUPP || err == syscall.EINVAL {
		return // the writer only learns what cannot be asked for
	}
	if err != syscall.EFBIG {
		p.failedChange, p.failedSync = err, nil
	}
	if err != nil {
		p.unfinished = p.hasShare() // one who has only ever failed has spoilt nothing
		return
	}
	h.noteShare()
	p.firstChangeAt = cmp.Or(p.firstChangeAt, p.sharedAt)
	if thread := h.thread.Load(); p.hasShare() && thread != p.thread {
		p.thread, p.process = thread, h.usingProcess()
	}
	if !slices.Contains(p.changers, p.process) {
		p.changers = append(p.changers, p.process)
	}
}

// noteFailedChange is noteChange for a failure outside the draft, which it returns. It takes the work lock.
func (h *handle) noteFailedChange(err error) error {
	h.node.work.Lock()
	defer h.node.work.Unlock()
	h.noteChange(err)
	return err
}

func (p *progress) noteWritten(written contents.Extent) {
	if written.Start <= p.filled {
		p.filled = max(p.filled, written.End)
	}
}

// noteEmptied is for a writer that begins a new copy.
func (h *handle) noteEmptied() {
	p := &h.progress
	p.filled, p.beganAt, p.killed = math.MaxInt64, h.node.deposit.now(), false
}

// notePages follows a write through a mapping that may be the handle's.
func (fs *filesystem) notePages(h *handle) {
	p := &h.progress
	h.noteShare()
	if p.hasShare() {
		p.hasNewPages = true
		fs.watchHeirsOfMappings(h)
		p.dismissMappers(p.mappers.ended()) // a process that dies waits for its pages
	}
}

func (p *progress) dismissMappers(processes []uint32) {
	wasKilled := p.mappers.dismiss(processes)
	p.killed = p.killed || wasKilled && p.hasShare()
}

// noteCloser comes before the save of a close. A process that has only inherited the descriptor ends nothing by its death.
func (fs *filesystem) noteCloser(h *handle, c *closer) {
	p := &h.progress
	p.dismissMappers(c.unmapped)
	p.newestWatched = ""
	for _, process := range c.mappers {
		fs.watchMapper(h, process)
	}
	switch {
	case !c.isDying:
		p.hasNewPages = false
	case !p.hasShare():
	case p.hasNewPages: // Linux does not say whose pages it sends
		p.killed = true
	case p.firstChangeAt == 0:
		p.killedEarly = true
	case c.process == h.openingProcess(), c.process == p.process, slices.Contains(p.changers, c.process):
		p.killed = true
	case h.node.depositSize() == 0: // it has been emptied for a new copy
		p.killedEarly = true
	}
	p.changers = slices.DeleteFunc(p.changers, func(process uint32) bool { return process == c.process })
	p.unfinished = p.hasShare() && (p.wasKilled() || len(p.mappers) > 0 || c.isDying && p.unfinished)
	p.staysOpen = c.isNotLast
}

// noteRelease finishes what mappings have written since the last close, for which no call comes.
func (h *handle) noteRelease() {
	p := &h.progress
	p.dismissMappers(p.mappers.ids())
	p.staysOpen = false
	if h.mayMap && h.mayBeClosed.Load() {
		p.unfinished = false
	}
	if p.hasShare() && !h.hasClosedWell() {
		p.leftAt = cmp.Or(p.leftAt, h.node.deposit.now())
	}
}

// hasClosedWell reports whether a writer has closed the file after its last change, and nothing has gone wrong.
func (h *handle) hasClosedWell() bool {
	p := &h.progress
	return p.hasShare() && !p.unfinished && !p.wasKilled() && p.setback() == nil && h.failure == nil
}

// hasMadeStandIn reports whether a writer has only made the file, with no mode, as GNU tar does in place of a symlink.
func (h *handle) hasMadeStandIn() bool {
	return h.made && h.progress.firstChangeAt == 0 && h.node.stored().Mode == 0
}

// isWhole reports whether a writer has finished the deposit. The writer may be nil.
func (h *handle) isWhole() bool {
	if h == nil || !h.hasClosedWell() || h.hasMadeStandIn() {
		return false
	}
	return !slices.ContainsFunc(h.node.deposit.writers, func(other *handle) bool { return !other.hasClosedWell() && !h.takesOverFrom(other) })
}

// takesOverFrom reports whether a writer has repeated another's deposit: it came after that one had left, or has since written every byte.
func (h *handle) takesOverFrom(other *handle) bool {
	own, theirs := &h.progress, &other.progress
	return theirs.leftAt != 0 && theirs.leftAt < own.openedAt || theirs.sharedAt < own.firstChangeAt && own.filled >= h.node.depositSize()
}

func (n *node) depositSize() int64 {
	if n.draft != nil {
		return n.draft.size
	}
	return int64(n.stored().Size)
}

// dismissUnfinished follows the end of a deposit. Those whose work was repeated have no share in it until their next change.
func (d *deposit) dismissUnfinished() {
	for _, h := range d.writers {
		if !h.hasClosedWell() {
			h.progress.sharedAt, h.progress.unfinished = 0, false
		}
	}
	d.writers = slices.DeleteFunc(d.writers, func(h *handle) bool { return !h.progress.hasShare() || h.released.Load() })
}

// hasSaved reports whether a file holds what was saved with a writer's changes.
func (p *progress) hasSaved(attr meta.Attr) bool { return isAmong(p.saved, attr) }

// isAmong goes by the size alone if a digest is hidden.
func isAmong(versions []client.Content, attr meta.Attr) bool {
	return slices.ContainsFunc(versions, func(c client.Content) bool {
		return c.Size == attr.Size && (c.Digest == attr.Digest || c.Digest == meta.HiddenDigest || isHidden(&attr))
	})
}

// breakOffDeposit follows a write that failed. No later change makes up for that, since the file may have a gap. It takes the work lock.
func (fs *filesystem) breakOffDeposit(h *handle, why error) {
	n := h.node
	n.work.Lock()
	defer n.work.Unlock()
	if h.failure != nil || !fs.isDeposit(n) {
		return
	}
	_ = fs.abandon(n, why)
	h.failure = why
	go fs.updateKernel(n) // the write may hold a page
}

// dropIfGivenUp comes before a release saves the draft, which would put a part in place of what may be a whole file.
func (fs *filesystem) dropIfGivenUp(h *handle) {
	n, setback := h.node, h.progress.setback()
	if setback != nil && n.edits != nil && slices.Contains(n.edits.writers, h) && fs.isDeposit(n) {
		_ = fs.abandon(n, setback)
	}
}
