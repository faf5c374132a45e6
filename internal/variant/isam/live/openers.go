package live

import (
	"iter"

	"ledgerline/meta"
)

// Openers counts the handles that name an inode, those of them that may write, and the sessions that they belong to.
type Openers struct {
	All, Writers, Holders int32
	// first is one of those sessions.
	first uint64
}

type holdingKey struct{ inode, session uint64 }

// holding is one session's handles on an inode. An inode's holdings form a ring, so that each handle changes only a
// few rows and a view can still visit them all. Most inodes have one holder, and that one needs no row.
type holding struct {
	handles        int32
	previous, next uint64
}

// Holders yields the sessions that had a handle on an inode, as of an epoch that has not been forgotten.
func (t *Tables) Holders(epoch Epoch, inode uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		openers := t.Openers.At(epoch, inode)
		session := openers.first
		for range openers.Holders {
			if !yield(session) {
				return
			}
			session = t.holdings.At(epoch, holdingKey{inode, session}).next
		}
	}
}

func (t *Tables) countOpener(session uint64, h Handle, change int32) {
	if !h.Exists() {
		return
	}
	openers := t.Openers.Get(h.Inode)
	if openers.Holders == 0 {
		openers = Openers{Holders: 1, first: session}
	}
	if openers.Holders > 1 || openers.first != session {
		t.countHolding(&openers, holdingKey{h.Inode, session}, change)
	}
	openers.All += change
	if h.Access&meta.Write != 0 {
		openers.Writers += change
	}
	if openers.All == 0 {
		openers = Openers{}
	}
	t.Openers.set(h.Inode, openers)
}

// countHolding is for an inode that has several holders, or is getting its second.
func (t *Tables) countHolding(openers *Openers, key holdingKey, change int32) {
	if openers.Holders == 1 {
		t.holdings.set(holdingKey{key.inode, openers.first}, holding{openers.All, openers.first, openers.first})
	}
	own := t.holdings.Get(key)
	if own.handles == 0 {
		own.previous = openers.first
		own.next = t.holdings.Get(holdingKey{key.inode, openers.first}).next
		t.splice(key.inode, own, key.session, key.session)
		openers.Holders++
	}
	own.handles += change
	if own.handles == 0 {
		t.splice(key.inode, own, own.next, own.previous)
		openers.first = own.next
		openers.Holders--
		own = holding{}
	}
	t.holdings.set(key, own)
	if openers.Holders == 1 {
		t.holdings.set(holdingKey{key.inode, openers.first}, holding{})
	}
}

// splice gives the holding before one a new successor, and the holding after it a new predecessor.
func (t *Tables) splice(inode uint64, around holding, successor, predecessor uint64) {
	key := holdingKey{inode, around.previous}
	neighbour := t.holdings.Get(key)
	neighbour.next = successor
	t.holdings.set(key, neighbour)

	key.session = around.next
	neighbour = t.holdings.Get(key)
	neighbour.previous = predecessor
	t.holdings.set(key, neighbour)
}
