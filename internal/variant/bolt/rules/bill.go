package rules

import "ledgerline/meta"

// A bill is the effects of a write that can still refuse it (§6). An operation meets its own
// refusals, writes its bill, and has it approved, all before it changes anything.
type bill struct {
	account                uint64
	files                  int64
	addedBytes, freedBytes uint64
	// isLaborious says that an inode with many large xattrs is destroyed.
	isLaborious bool
	events      []event
}

func (b *bill) destroy(n *node) {
	b.freedBytes += n.charge()
	b.isLaborious = b.isLaborious || n.largeCount > meta.LightXattrs
}

func (b *bill) announce(kind meta.EventKind, inode uint64, w way, name string) {
	b.events = append(b.events, event{kind: kind, inode: inode, way: w, name: name})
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
// since they are about the feeds and directories as they were before the write.
func (t *task) approve(account uint64) meta.Code {
	b := &t.bill
	b.account = account
	if t.isLight() && b.isLaborious {
		return meta.NeedsHeavy
	}
	post := t.address(b.events, t.eventBody)
	if t.isLight() && post.bytes > meta.LightEventBytes {
		return meta.NeedsHeavy
	}
	a := t.account(account)
	if b.files > 0 && exceeds(a.files, uint64(b.files), a.fileLimit) {
		return meta.NoSpace
	}
	if b.addedBytes > b.freedBytes && exceeds(a.bytes, b.addedBytes-b.freedBytes, a.byteLimit) {
		return meta.NoSpace
	}
	t.deliver(post)
	return meta.OK
}

func exceeds(figure int64, rise, limit uint64) bool {
	switch {
	case limit == 0:
		return false
	case figure < 0:
		return rise > limit+uint64(-figure)
	}
	return uint64(figure)+rise > limit
}

// approveChange is approve for a write that changes its subject in place. The subject need not have
// changed yet, and its way and number never do.
func (t *task) approveChange(i *inode) meta.Code {
	anybodyWatches := t.ledger.watches.rows.count > 0
	if anybodyWatches && !i.isOrphan() {
		t.bill.events = append(t.bill.events, changeOf(i))
	}
	code := t.approve(t.accountOfInode(i))
	if code == meta.OK && anybodyWatches && i.links > 1 {
		t.putJob(i)
	}
	return code
}

// pay brings an approved bill into its account. Sums commute, so this may come later than the write.
func (l *Ledger) pay(b *bill) {
	if b.files == 0 && b.addedBytes == b.freedBytes {
		return
	}
	a := l.accounts.rows.get(b.account)
	if a.exists {
		a.files += b.files
		a.bytes += int64(b.addedBytes - b.freedBytes)
		l.setAccount(b.account, a)
	}
}
