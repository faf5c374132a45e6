package badger

import "bytes"

const (
	// overlayBuckets keeps chains short for several seconds of changes.
	overlayBuckets = 1 << 18
	// idleForgetting is how many changes a round that makes none may forget.
	idleForgetting = 64
	// maxSpareNodes is about what the overlay gains and loses between two checkpoints.
	maxSpareNodes = 1 << 15
)

// overlay holds the machine's changes to entries, inodes, xattrs and events until
// the store has them, which bounds it. A change that stays longer does no harm,
// so forgetting is spread over rounds.
type overlay struct {
	buckets [overlayBuckets]*changeNode
	// names orders the changed entries of each directory and xattrs of each inode.
	names table[skipList[change]] // by owner
	aging queue[agingChange]      // by round
	made  int                     // how many have joined aging since the last forget
	spare []*changeNode
	kept  keeper

	written written
	// forgotten is the latest round of which any change has been dropped.
	forgotten uint64
	touched   uint64 // see warmBatch
}

type change struct {
	hash       uint64
	chained    *changeNode // the next in its bucket
	round      uint64      // the last that made it
	key, value []byte      // never written to
	deleted    bool
}

type changeNode = skipNode[change]

type agingChange struct {
	node                *changeNode
	madeIn, hash, owner uint64
}

// ownerOf joins the table and the inode that a key begins with. It is 0 if the key has no name.
func ownerOf(key []byte) uint64 {
	switch key[0] {
	case entryTable:
		return entriesOf(keyNumber(key))
	case xattrTable:
		return xattrsOf(keyNumber(key))
	}
	return 0
}

func entriesOf(dir uint64) (owner uint64)  { return dir << 1 }
func xattrsOf(inode uint64) (owner uint64) { return inode<<1 | 1 }

func (o *overlay) get(hash uint64, key []byte) *changeNode {
	n := o.buckets[hash%overlayBuckets]
	for n != nil && (n.value.hash != hash || !bytes.Equal(n.value.key, key)) {
		n = n.value.chained
	}
	return n
}

func (o *overlay) set(key, value []byte, deleted bool, round uint64) {
	if key[0] == inodeTable {
		*o.written.of(keyNumber(key)) = round
	}
	hash, owner := keyHasher.hash(key), ownerOf(key)
	n := o.get(hash, key)
	isNew := n == nil
	if isNew {
		n = o.add(hash)
	}
	c := &n.value
	if isNew || c.round != round {
		o.aging.push(agingChange{n, round, hash, owner})
		o.made++
	}
	// The key is kept anew, lest one that is often written hold on to old memory.
	c.key, c.value, c.deleted, c.round = o.kept.keep(key), o.kept.keep(value), deleted, round
	if n.skipKey = nameKey(c.key[numberKeyBytes:]); isNew && owner != 0 {
		o.names.add(owner).insert(n)
	}
}

func (o *overlay) add(hash uint64) (n *changeNode) {
	if last := len(o.spare) - 1; last >= 0 {
		n, o.spare = o.spare[last], o.spare[:last]
	} else {
		n = new(changeNode)
	}
	bucket := &o.buckets[hash%overlayBuckets]
	n.value.hash, n.value.chained, *bucket = hash, *bucket, n
	return n
}

// touch brings the buckets of some hashes near the processor, and their first changes.
func (o *overlay) touch(hashes []uint64) (sum uint64) {
	firsts := make([]*changeNode, 0, 4*warmBatch)
	for _, hash := range hashes {
		firsts = append(firsts, o.buckets[hash%overlayBuckets])
	}
	for _, n := range firsts {
		if n != nil {
			sum += n.value.hash
		}
	}
	return sum
}

// warmOldest touches what the next changes to be forgotten will need.
func (o *overlay) warmOldest() {
	sum := uint64(0)
	for _, oldest := range o.aging.next(warmBatch) {
		if sum += oldest.node.value.round + oldest.node.number; oldest.owner != 0 {
			sum += o.names.touch(oldest.owner)
		}
		if o.buckets[oldest.hash%overlayBuckets] == oldest.node || oldest.node.tower[skipLevels-1] != nil {
			sum++
		}
	}
	o.touched += sum
}

// firstName returns the first changed name that is not below the one in key and
// has the same owner, or nil.
func (o *overlay) firstName(key []byte) *changeNode {
	if names := o.names.find(ownerOf(key)); names != nil {
		return names.seek(nameKey(key[numberKeyBytes:]))
	}
	return nil
}

// forget drops changes that were last made in a stored round. It goes through
// half as many again as were made since it last ran, and so always catches up.
func (o *overlay) forget(storedRound uint64) {
	limit := idleForgetting + o.made*3/2
	o.made = 0
	for i := range limit {
		oldest := o.aging.front()
		if oldest == nil || oldest.madeIn > storedRound {
			return
		}
		if i%warmBatch == 0 {
			o.warmOldest()
		}
		if oldest.node.value.round == oldest.madeIn {
			o.remove(oldest.node, oldest.owner)
			o.forgotten = oldest.madeIn
		}
		o.aging.pop()
	}
}

func (o *overlay) remove(n *changeNode, owner uint64) {
	link := &o.buckets[n.value.hash%overlayBuckets]
	for *link != n {
		link = &(*link).value.chained
	}
	*link = n.value.chained
	if owner != 0 {
		names := o.names.find(owner)
		if names.remove(n.skipKey); names.isEmpty() {
			o.names.remove(owner)
		}
	}
	if *n = (changeNode{}); len(o.spare) < maxSpareNodes {
		o.spare = append(o.spare, n)
	}
}
