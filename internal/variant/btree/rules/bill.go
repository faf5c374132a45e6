package rules

import "ledgerline/meta"

// A bill is the effects of a write that can still refuse it (§6). An operation meets its own
// refusals, writes its bill, and has it approved, all before it changes anything.
type bill struct {
	account                uint64
	files                  int64
	addedBytes, freedBytes uint64
	// isLaborious says that an inode with many large xattrs is destroyed, or that a file's links lie far apart.
	isLaborious bool
	// isOfSetting says that the bytes are added whatever the limit.
	isOfSetting bool
	// events are for the audit log too, which alone gets those of a write that needs no approval.
	events []event
	// raised has each directory that is to be anchored, once.
	raised []raise
	// payer is the user whose room the write needs, if it needs any.
	needsRoom bool
	payer     uint32
	disturbed directorySet
	// rises are added while the write has its effects, and refuse nothing.
	rises []rise
	// arrivals is filled up with zeros. They refuse nothing either.
	arrivals [2]arrival
}

func (b *bill) clear() { *b = bill{events: b.events[:0], rises: b.rises[:0]} }

func (b *bill) destroy(n *node) {
	b.freedBytes += n.charge()
	b.isLaborious = b.isLaborious || n.largeCount > meta.LightXattrs
}

// announce adds an event at the place by which an inode came.
func (b *bill) announce(kind meta.EventKind, i *inode) { b.events = append(b.events, eventOf(kind, i)) }

// announceAt adds one at a place that the inode is about to take.
func (b *bill) announceAt(kind meta.EventKind, i *inode, p place) {
	b.events = append(b.events, event{kind: kind, inode: i.number, way: p.way, name: p.name, subject: i, former: i.record})
}

// accountOf returns the account of the places in the last directory of a way.
func (t *task) accountOf(w way) uint64 {
	if len(w) > 1 && t.account(w[1].number).exists {
		return w[1].number
	}
	return meta.Root
}

func (t *task) accountOfInode(i *inode) uint64 {
	if i.isOrphan() {
		return i.account
	}
	return t.accountOf(i.way)
}

// approve meets the last refusals of every write. If there is none it announces the events,
// since they are about the feeds and directories as they were before the write. It also raises
// the anchors, so the node of a raised directory must be read again before it is saved.
func (t *task) approve(account uint64) meta.Code {
	b := &t.bill
	b.account = account
	if t.isLight() && (b.isLaborious || len(b.raised) > meta.LightAnchors) {
		return meta.NeedsHeavy
	}
	post := t.address(b.events, t.eventBody)
	if t.isLight() && post.bytes > meta.LightEventBytes {
		return meta.NeedsHeavy
	}
	a := t.account(account)
	if b.files > 0 && exceeds(a.files, uint64(b.files), a.bindingFileLimit()) {
		return meta.NoSpace
	}
	if b.addedBytes > b.freedBytes && !b.isOfSetting && exceeds(a.bytes, b.addedBytes-b.freedBytes, a.byteLimit) {
		return meta.NoSpace
	}
	if t.lacksRoom(a) {
		return meta.NoSpace
	}
	code := t.awaitCaches()
	if code != meta.OK {
		return code
	}
	t.deliver(post)
	t.raiseAnchors()
	return meta.OK
}

// bindingFileLimit leaves out the mark of an account that awaits its first count (§10).
func (a account) bindingFileLimit() uint64 {
	const lowBits = 56
	if a.fileLimit>>lowBits == meta.AwaitingMark {
		return a.fileLimit & (1<<lowBits - 1)
	}
	return a.fileLimit
}

func exceeds(figure int64, rise, limit uint64) bool {
	switch {
	case limit == 0:
		return false
	case isUncounted(figure):
		return true
	}
	return uint64(figure)+rise > limit
}

// approveChange is approve for a write that changes its subject in place. The subject need not have
// changed yet, and its way and number never do.
func (t *task) approveChange(i *inode) meta.Code {
	t.bill.disturbed.addCovering(i)
	// An orphan's concerns no feed, since it has no way and no feed of its own.
	t.bill.announce(meta.EventChanged, i)
	needsJob := t.ledger.watches.rows.count > 0 && i.links > 1
	if needsJob {
		echoes, inReach := t.echoesOf(i)
		t.bill.events = append(t.bill.events, echoes...)
		t.bill.isLaborious = t.bill.isLaborious || !inReach
		needsJob = !inReach
	}
	code := t.approve(t.accountOfInode(i))
	if code == meta.OK && needsJob {
		t.putJob(i)
	}
	return code
}

// pay brings an approved bill into its account, the gauges and the arrivals. This may come later than the write, but bills
// must be paid in the order of their writes, since sums that stop at a bound do not commute.
func (t *task) pay(b *bill) {
	t.ledger.payRises(b)
	t.machine.arrivals.record(b)
	if b.files == 0 && b.addedBytes == b.freedBytes {
		return
	}
	a := t.account(b.account)
	if a.exists {
		a.files = moved(a.files, uint64(max(b.files, 0)), uint64(max(-b.files, 0)))
		a.bytes = moved(a.bytes, b.addedBytes, b.freedBytes)
		t.ledger.setAccount(b.account, a)
	}
}

// isUncounted says that a figure is lost (§10).
func isUncounted(figure int64) bool { return figure < 0 || figure == meta.Uncounted }

// moved returns a figure of an account after it has risen by one amount and fallen by another, both at once.
func moved(figure int64, rise, fall uint64) int64 {
	switch {
	case isUncounted(figure):
		return figure
	case rise >= fall:
		return figure + int64(min(rise-fall, uint64(meta.Uncounted-figure)))
	}
	return figure - int64(min(fall-rise, uint64(figure)))
}
