package mount

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/client"
	"ledgerline/internal/front/mount/contents"
	"ledgerline/meta"
)

// node is an inode that the kernel knows. It is no cache: its attributes order
// replies that overtake each other, and outlive an inode that is still in use.
type node struct {
	inode uint64
	clock *clock
	alias *alias
	// denied says that the cell has denied a request by number. It is never cleared.
	denied atomic.Bool
	// frozen says that the cell refused a change when it was last asked, whatever the attributes show.
	frozen atomic.Bool
	// vaulted says whether it is in a vault, which no file enters or leaves. It is nil until that is known.
	vaulted atomic.Pointer[bool]
	// depositor is the process that made the file in a vault, until it opens it again. Otherwise it is 0.
	depositor atomic.Uint32

	// queue is held, before work, to wait for a write to end.
	queue sync.Mutex
	// work is held, before mu, for all that touches the contents, which may be slow.
	work sync.Mutex
	// scratch holds the draft if there is one, and otherwise the contents named by fetched.
	scratch *contents.Copy
	fetched client.Content
	deposit deposit
	// ownXattrs are those that have been set since the cell destroyed it.
	ownXattrs map[string]string
	// edits is there exactly while there is a draft.
	edits *edits

	mu sync.Mutex
	// attr has the highest version that the cell has shown, and has not lost.
	attr  meta.Attr
	times ownTimes
	later laterTimes
	// movedAt is when a merge last moved appended bytes.
	movedAt time.Time
	// asking says that keepAsking is running.
	asking bool
	// saving and closing are for whileSaving and whileClosing.
	saving  bool
	closing int
	// writing is there while the draft may have only a part of some write.
	writing *turn
	// views are those that the kernel knows, the oldest first.
	views []*view
	// linked says that it is no directory, and has or has had several links. It is never cleared.
	linked bool
	// arrivals has at most one lookup for each thread, the latest last. A directory needs none.
	arrivals []arrival
	// namedIn has the directories in which this mount has given it a name while it was unattended.
	namedIn []uint64
	// draft, locks and handles are changed under both work and mu, and so may be read under either.
	draft *draft
	locks locks
	// handles are the open ones. There is a scratch copy only while there are any.
	handles []*handle
}

// draft describes changes to the contents that the cell has not yet been told of.
type draft struct {
	size int64
	// base names the saved contents that it is to replace.
	base client.Content
	// atime counts only if keep says so.
	mtime, atime int64
	// decided is when its mtime was set, or else when it or a save that it has taken in was last written.
	decided int64
	// blank says that the contents are all zeros, and so need no blob.
	blank bool
	// handle is the one to store it through, and author the user to store it as.
	// The handle is nil once no writer is left, as only a destroyed file can be.
	handle *handle
	author *meta.User
	// keep says which of the mtime and the mode were set after the last write, and must
	// survive storing it, and whether an atime waits for that.
	keep meta.Set
	// dropsPrivilege says that somebody other than root has written to it since the last chmod on this mount.
	dropsPrivilege bool
}

// edits is what a draft has had done to it, and by whom.
type edits struct {
	*contents.Edits
	// changes counts the calls that have changed the draft.
	changes int
	// room is the largest size that the quota allowed when the cell was last asked, and isTooLarge says that the draft was beyond it.
	room       uint64
	isTooLarge bool
	// writers have written to the draft, and must be told if it is lost.
	writers []*handle
}

func (e *edits) addWriters(handles ...*handle) {
	for _, h := range handles {
		if !slices.Contains(e.writers, h) {
			e.writers = append(e.writers, h)
		}
	}
}

// contentOf tells hidden contents apart by the inode's version, since nothing else shows that they have changed.
func contentOf(attr *meta.Attr) client.Content {
	if isHidden(attr) {
		return client.Content{Size: attr.Size, Digest: attr.Digest, Locator: strconv.FormatUint(attr.Version, 10)}
	}
	return client.Content{Size: attr.Size, Digest: attr.Digest, Locator: attr.Locator}
}

func hasSeveralLinks(attr *meta.Attr) bool { return attr.Nlink > 1 && attr.Type != meta.TypeDirectory }

// observe takes note of a reply, unless it knows of a later version.
func (n *node) observe(attr *meta.Attr) (isTaken bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.linked = n.linked || hasSeveralLinks(attr)
	if attr.Version == n.attr.Version && isHidden(attr) {
		known := *attr
		known.Digest = n.attr.Digest
		known.Locator = n.attr.Locator
		attr = &known
	}
	// Another cell answers for the root while the first is slow, and its versions are not in order with the first's.
	if attr.Version < n.attr.Version && (n.inode != meta.Root || meta.CellOf(attr.Version) == meta.CellOf(n.attr.Version)) {
		return false
	}
	n.take(attr)
	return true
}

// take keeps none of the memory of the attributes. It needs mu.
func (n *node) take(attr *meta.Attr) {
	before := n.attr
	n.attr = *attr
	n.attr.Locator, n.attr.Text, n.attr.Holds = strings.Clone(attr.Locator), strings.Clone(attr.Text), make([]string, len(attr.Holds))
	n.advanceTimes(&before)
	if n.draft == nil {
		n.keep(&before)
	} else if !n.saving {
		n.later.note(&before, &n.attr, n.clock.now())
	}
}

// observeGone takes note that the cell has destroyed the inode.
func (n *node) observeGone() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.attr.Nlink = 0
}

// stored returns the attributes as the cell last showed them.
func (n *node) stored() meta.Attr {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.attr
}

// withDraft returns the attributes as this machine sees them. It needs mu.
func (n *node) withDraft() meta.Attr {
	attr := n.attr
	if n.inode == meta.Root && meta.CellOf(attr.Version) != meta.CellOf(meta.Root) {
		return asStandIn(attr, n.clock.now())
	}
	attr.Mtime = n.times.mtimeOf(&attr)
	attr.Ctime = n.times.ctime
	if n.draft == nil || showsLock(&attr) {
		return attr
	}
	d := n.later.over(*n.draft)
	attr.Size = uint64(d.size)
	attr.Mtime = d.mtime
	if d.dropsPrivilege {
		attr.Mode = withoutPrivilege(attr.Mode)
	}
	if d.keep&meta.SetAtime != 0 {
		attr.Atime = d.atime
	}
	return attr
}

// asStandIn is for another cell's root, which is shown while the first cell is down. Programs in the other volumes stat the root, so
// a refusal would break them. The root counts as changed just now, and has the size and links that mean "not counted".
func asStandIn(root meta.Attr, now int64) meta.Attr {
	root.Atime, root.Mtime, root.Ctime = now, now, now
	root.Size, root.Nlink = 0, 1
	return root
}

func (n *node) hasDraft() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.draft != nil
}

func (n *node) setDraft(d *draft) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.draft = d
}

func (n *node) heldLocks() locks {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.locks
}

func (n *node) setLocks(held locks) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.locks = held
}

func (n *node) openHandles() []*handle {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.handles)
}

func (n *node) addHandle(h *handle) {
	n.mu.Lock()
	defer n.mu.Unlock()
	h.basis = h.view.saved()
	n.handles = append(n.handles, h)
}

func (n *node) removeHandle(h *handle) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.handles = slices.DeleteFunc(n.handles, func(other *handle) bool { return other == h })
	h.forgetDescriptors()
}

// endDraft forgets the draft, and leaves the scratch copy as it is.
func (n *node) endDraft() {
	n.mu.Lock()
	n.draft = nil
	n.later.supersede(meta.SetAtime | meta.SetMtime)
	for _, h := range n.handles {
		h.miss(h.cutOff.Within(contents.Extents{{End: int64(h.basis.Size)}}))
		h.cutOff = nil
	}
	n.mu.Unlock()
	if n.edits != nil {
		n.edits.Close()
		n.edits = nil
	}
}

// endSavedDraft is endDraft for one that the cell has saved, with some attributes.
func (n *node) endSavedDraft(saved *meta.Attr) {
	n.mu.Lock()
	if n.later.over(*n.draft).keep&meta.SetMtime == 0 {
		n.times.mtime = n.draft.mtime
		n.times.savedMtime = saved.Mtime
	}
	n.draft = nil
	for _, h := range n.handles {
		h.basis, h.cutOff = *saved, nil
	}
	n.keep(saved) // another client's save may have followed, and been seen first
	n.mu.Unlock()
	n.endDraft()
}

// loseDraft drops a draft that will not be saved. It needs the work lock.
func (fs *filesystem) loseDraft(n *node) {
	if n.draft != nil {
		lost, base := n.scratch.Share(), n.baseAttr()
		n.discard()
		fs.passesOfLost(n, lost, base).breakOff()
		lost.Close()
	}
	n.discard()
	n.outdate()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.stamp() // the contents that this machine shows have changed
}

// discard forgets the scratch copy and any draft in it.
func (n *node) discard() {
	n.endDraft()
	if n.scratch != nil {
		n.scratch.Close()
		n.scratch = nil
	}
}
