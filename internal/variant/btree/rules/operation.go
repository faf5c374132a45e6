package rules

import "ledgerline/meta"

// An operation is one kind of request.
type operation interface {
	// declare says what a call would touch. It is asked when a plan is made, which fetches whatever
	// it looks at, and again when a round is scheduled. It changes nothing.
	declare(f footprint)
	// run meets the refusals and has the effects, and appends the sections of the reply.
	run(t *task) meta.Code
}

var operations = [meta.LastOp + 1]operation{
	meta.OpStat:           stat{},
	meta.OpReadlink:       readlink{},
	meta.OpList:           list{},
	meta.OpGetXattr:       getXattr{},
	meta.OpListXattr:      listXattr{},
	meta.OpGetLease:       getLease{},
	meta.OpChanges:        changes{},
	meta.OpUsage:          usage{},
	meta.OpPlaces:         places{},
	meta.OpMoves:          moves{},
	meta.OpCreate:         create{},
	meta.OpMkdir:          mkdir{},
	meta.OpMknod:          mknod{},
	meta.OpSymlink:        symlink{},
	meta.OpLink:           link{},
	meta.OpUnlink:         unlink{},
	meta.OpRmdir:          rmdir{},
	meta.OpRename:         rename{},
	meta.OpSetAttr:        setAttr{},
	meta.OpSetXattr:       setXattr{},
	meta.OpRemoveXattr:    removeXattr{},
	meta.OpRetain:         retain{},
	meta.OpHold:           hold{},
	meta.OpUnhold:         unhold{},
	meta.OpMakeVault:      makeVault{},
	meta.OpWatch:          startWatch{},
	meta.OpUnwatch:        unwatch{},
	meta.OpOpenSession:    openSession{},
	meta.OpKeepAlive:      keepAlive{},
	meta.OpCloseSession:   closeSession{},
	meta.OpOpen:           open{},
	meta.OpClose:          closeHandle{},
	meta.OpNonce:          nonce{},
	meta.OpAcquire:        acquire{},
	meta.OpRenew:          renew{},
	meta.OpRelease:        release{},
	meta.OpSetQuota:       setQuota{},
	meta.OpSetUsage:       setUsage{},
	meta.OpSetShares:      setShares{},
	meta.OpSetLongestTerm: setLongestTerm{},
	meta.OpRevoke:         revoke{},
	meta.OpPin:            pin{},
	meta.OpTrash:          listTrash{},
	meta.OpTrashXattr:     trashXattr{},
	meta.OpDropTrash:      dropTrash{},
	meta.OpSetGauge:       setGauge{},
	meta.OpCache:          takeCache{},
	meta.OpRenewCache:     renewCache{},
	meta.OpReleaseCache:   releaseCache{},
	meta.OpAudit:          readAudit{},
	meta.OpSetAudit:       setAudit{},
	meta.OpTrimAudit:      trimAudit{},
}

// A pace says how freely a write can be moved within its round.
type pace int

const (
	// A write runs ahead if it reads and changes only the entries and plain files of the directories
	// that it has declared. It commutes with every write that touches none of them.
	ahead pace = iota
	// One that runs in turn also uses the ledger, in ways that no write which runs ahead can notice.
	inTurn
	// One that runs by itself may change where paths lead or who may do what, or cannot tell what it touches.
	byItself
)

// A declaration is what a call touches.
type declaration struct {
	pace pace
	// directories has 0 where there are fewer than two.
	directories [2]uint64
}

// A footprint is how an operation makes its declaration.
type footprint struct{ *task }

func declare(t *task) declaration {
	t.declared = declaration{}
	f := footprint{t}
	operations[t.Op].declare(f)
	if t.wandered {
		f.slowTo(byItself)
	}
	if t.Lease != 0 {
		f.slowTo(inTurn)
	}
	if t.Cached != 0 {
		f.onCached()
	}
	return t.declared
}

func (f footprint) slowTo(p pace) { f.declared.pace = max(f.declared.pace, p) }

// touch declares the last directory of a way, and the inode in it if that is not nil.
func (f footprint) touch(w way, i *inode) {
	if f.stage == preparing && i != nil {
		f.stock.inode = i.number
	}
	if len(w) == 0 || i != nil && (i.isDirectory() || i.isShared() || i.kind == meta.TypeSymlink) {
		f.slowTo(byItself)
		return
	}
	// A plan only guesses the pace, which is not worth the ledger's locks.
	if f.stage == preparing {
		f.stock.directory = w.last().number
		return
	}
	f.declared.directories = [2]uint64{w.last().number, f.declared.directories[0]}
	number := f.accountOf(w)
	account := f.account(number)
	isLimited := account.fileLimit != 0 || account.byteLimit != 0 || f.isRationed(number)
	isOpen := i != nil && f.opened(i.number).handles > 0
	if isOpen || isLimited || f.isWatched(w) || f.ledger.caching.get(w.last().number).leases > 0 {
		f.slowTo(inTurn)
	}
}

// onSubject declares the subject, and returns it if there is one.
func (f footprint) onSubject() *inode {
	i, code := f.subject()
	if code != meta.OK {
		f.slowTo(byItself)
		return nil
	}
	f.touch(i.way, i)
	return i
}

// onChange is onSubject for a write that announces a change.
func (f footprint) onChange() *inode {
	i := f.onSubject()
	if i == nil || i.links <= 1 {
		return i
	}
	f.get(f.key(jobTable, i.number, ""))
	if f.stage == preparing && !f.ledger.watches.isEmpty() {
		f.echoesOf(i)
	}
	return i
}

// onPlace declares a place whose entry will change, and returns it, or zero if it cannot be located.
func (f footprint) onPlace(at uint64, path string) place {
	p, code := f.locate(at, path)
	if code != meta.OK {
		f.slowTo(byItself)
		return place{}
	}
	f.touch(p.way, p.entry)
	if f.stage == preparing {
		f.get(f.key(directoryTable, f.parentOfLast(p.way), p.directory().name))
	}
	return p
}

// onLargeXattrs declares the names of an inode's large xattrs, if there is an inode.
func (f footprint) onLargeXattrs(i *inode) {
	if i == nil || f.stage != preparing {
		return
	}
	for c := f.largeXattrs(i); !c.isDone(); {
		c.advance()
	}
}

// onWay declares the nodes of all the directories of a way.
func (f footprint) onWay(w way) {
	for depth := 0; depth < len(w) && f.stage == preparing; depth++ {
		f.get(f.key(directoryTable, f.parentOfLast(w[:depth+1]), w[depth].name))
	}
}

// onSetAttr is onChange for a write that may reclassify its subject, and so fix the directories above it.
func (f footprint) onSetAttr() {
	i := f.onChange()
	if i != nil && i.isMember && f.mayReclassify() {
		f.slowTo(byItself)
		f.onWay(i.way)
	}
}

// These give the operations that embed them the commonest declarations.
type (
	ofSubject      struct{}
	ofLedger       struct{}
	alone          struct{}
	aloneOnSubject struct{}
)

func (ofSubject) declare(f footprint) { f.onSubject() }

func (ofLedger) declare(f footprint) { f.slowTo(inTurn) }

func (alone) declare(f footprint) { f.slowTo(byItself) }

func (aloneOnSubject) declare(f footprint) {
	f.slowTo(byItself)
	f.onSubject()
}
