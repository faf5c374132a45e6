package live

import (
	"github.com/tidwall/btree"

	"ledgerline/internal/variant/lsm/layout"
)

// holding is how many handles one session has on one inode.
type holding struct {
	inode, session uint64
	handles        int32
}

// holdings has every holding that is not 0 and no sole holder's, by inode and then session. It is read under the tables' lock.
type holdings struct{ tree *btree.BTreeG[holding] }

func newHoldings() holdings {
	less := func(a, b holding) bool { return a.inode < b.inode || a.inode == b.inode && a.session < b.session }
	return holdings{btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
}

// countHolding counts a handle that a session opens or closes. Few inodes ever have a second holder, so the others stay out of the tree.
func (t *Tables) countHolding(inode uint64, on *tenants, session uint64, rise int32) {
	if on.handles == 0 {
		on.soleHolder = session
	}
	if on.soleHolder != session && on.soleHolder != 0 {
		t.holdings.add(inode, on.soleHolder, on.handles)
		on.soleHolder = 0
	}
	if on.soleHolder == 0 {
		t.holdings.add(inode, session, rise)
	}
	on.handles += rise
	if on.handles == 0 {
		on.soleHolder = 0
	}
}

// holderLink returns a record of layout.Holders.
func (t *Tables) holderLink(inode, session uint64) []byte {
	sole := t.tenantsOf(inode).soleHolder
	if sole != 0 && session == 0 {
		return layout.Writer(nil).Uint(sole)
	}
	return t.holdings.link(inode, session)
}

// holderBefore returns an inode's highest holder below a session, or 0.
func (t *Tables) holderBefore(inode, session uint64) uint64 {
	sole := t.tenantsOf(inode).soleHolder
	if sole != 0 && sole < session {
		return sole
	}
	return t.holdings.before(inode, session)
}

// add searches the tree once in the usual case, in which a session opens its only handle on an inode, or closes it.
func (h holdings) add(inode, session uint64, handles int32) {
	held := holding{inode, session, handles}
	var earlier holding
	if handles > 0 {
		earlier, _ = h.tree.Set(held)
	} else {
		earlier, _ = h.tree.Delete(held)
	}
	held.handles += earlier.handles
	if earlier.handles != 0 && held.handles != 0 {
		h.tree.Set(held)
	}
}

func (h holdings) link(inode, session uint64) (value []byte) {
	_, holds := h.tree.Get(holding{inode: inode, session: session})
	if !holds && session != 0 {
		return nil
	}
	h.tree.Ascend(holding{inode: inode, session: session + 1}, func(next holding) bool {
		if next.inode == inode {
			value = layout.Writer(nil).Uint(next.session)
		}
		return false
	})
	return value
}

func (h holdings) before(inode, session uint64) (holder uint64) {
	h.tree.Descend(holding{inode: inode, session: session - 1}, func(previous holding) bool {
		if previous.inode == inode {
			holder = previous.session
		}
		return false
	})
	return holder
}
