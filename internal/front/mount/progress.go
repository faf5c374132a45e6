package mount

import (
	"cmp"
	"math"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/client"
	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// This file decides whether a deposit is whole: its writers on this machine have all closed it, and none has failed or been killed.
// whole.go tells the cell. All here needs the work lock, unless it takes that.

// deposit is what a node knows of its writers.
type deposit struct {
	// moments counts their opens, changes and closes.
	moments uint64
	// writers have a share in it. One that broke off stays after its release, since it has spoilt the others' work.
	writers []*handle
	told    verdict
}

func (d *deposit) now() uint64 {
	d.moments++
	return d.moments
}

// progress is how far one writer has got. Its moments are its deposit's, and are 0 for what has not happened.
type progress struct {
	openedAt, firstChangeAt uint64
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
	// killed says that a signal has ended its program, and no call has changed the file since.
	killed bool
	// isChanged says that a change has followed its latest close by a process that lives.
	// closerDied says that the latest close was by one that a signal was ending.
	isChanged, closerDied bool
	// thread made the latest change, and belongs to process.
	thread, process uint32
	// mapper is nil unless a process still had the file mapped at the latest close.
	mapper *watchedProcess
	// failedChange is why its latest change failed, unless that asked for what no file can hold.
	// failedSync is why its latest fsync or close failed, unless a change has followed.
	failedChange, failedSync error
	// saved has the last contents with its changes that the cell confirmed, and any later ones that it may have taken.
	saved []client.Content
	// savedIn is the cell's handle with which it made the file, last saved it, or last said that it was whole.
	savedIn uint64
}

func (p *progress) hasShare() bool { return p.sharedAt != 0 }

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
	p.unfinished, p.isChanged = true, true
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

func (p *progress) noteEmptied() { p.filled = math.MaxInt64 }

// closer is the caller of a close.
type closer struct {
	process uint32
	// isDying says that a signal is ending it.
	isDying bool
	// mapper is a process that can still write the file through a mapping, or 0.
	mapper uint32
}

// closerOf looks at the caller only in a vault. The work lock must be free, since a munmap may be waiting for that, and hides its mappings meanwhile.
func (fs *filesystem) closerOf(h *handle, caller fuse.Caller) *closer {
	if !fs.isDeposit(h.node) {
		return new(closer)
	}
	c := &closer{process: processOf(caller), isDying: isDyingBySignal(caller.Pid)}
	if !h.reads() {
		return c
	}
	for _, process := range slices.Compact([]uint32{h.mappedBy.Load(), c.process, h.process}) {
		if slices.ContainsFunc(fs.mappingsIn(process, h.node), isSharedForWriting) {
			c.mapper = process
			break
		}
	}
	h.mappedBy.Store(c.mapper)
	return c
}

// noteCloser comes before the save of a close. A process that has only inherited the descriptor ends nothing by its death.
func (h *handle) noteCloser(c *closer) {
	p := &h.progress
	p.mapper.forget()
	p.mapper = watchProcess(c.mapper)
	isWriter := p.firstChangeAt == 0 || slices.Contains([]uint32{p.process, h.process, h.writingOpener}, c.process)
	p.killed = p.killed || c.isDying && isWriter && p.hasShare()
	p.unfinished = p.hasShare() && (p.killed || c.mapper != 0 || c.isDying && p.unfinished)
	p.isChanged, p.closerDied = p.isChanged && c.isDying, c.isDying && c.mapper == 0
}

// noteMappersFate is for a handle whose mapping may have outlived its last close.
func (p *progress) noteMappersFate() {
	p.killed = p.killed || p.hasShare() && p.mapper.wasKilled()
}

// noteRelease finishes what mappings have written since the last close, for which no call comes.
func (h *handle) noteRelease() {
	p := &h.progress
	p.noteMappersFate()
	p.mapper.forget()
	p.mapper = nil
	// Linux does not say whose pages it sends. But they have no writer left who could call them whole.
	p.killed = p.killed || p.hasShare() && p.isChanged && p.closerDied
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
	return p.hasShare() && !p.unfinished && !p.killed && p.setback() == nil && h.failure == nil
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
	size := int64(h.node.stored().Size)
	if h.node.draft != nil {
		size = h.node.draft.size
	}
	return theirs.leftAt != 0 && theirs.leftAt < own.openedAt || theirs.sharedAt < own.firstChangeAt && own.filled >= size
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
func (p *progress) hasSaved(attr meta.Attr) bool {
	return slices.ContainsFunc(p.saved, func(c client.Content) bool {
		return c.Size == attr.Size && (c.Digest == attr.Digest || isHidden(&attr))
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
