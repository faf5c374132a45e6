package badger

import "bytes"

// overlayBuckets keeps chains short for several seconds of changes.
const overlayBuckets = 1 << 18

// idleForgetting is how many changes a round that makes none may forget.
const idleForgetting = 64

// overlay holds the machine's changes to entries, inodes, xattrs and events until
// the store has them, which bounds it. A change that stays longer does no harm,
// so forgetting is spread over rounds.
type overlay struct {
	buckets [overlayBuckets]*change
	// names orders the changed entries of each directory and xattrs of each inode.
	names map[owner]*skipList[string, *change]
	aging queue[agingChange] // by round
	made  int                // how many have joined aging since the last forget

	written written
	// forgotten is the latest round of which any change has been dropped.
	forgotten uint64
}

type change struct {
	hash    uint64
	next    *change // in its bucket
	key     string
	value   []byte // never written to
	deleted bool
	round   uint64 // the last that made it
}

type agingChange struct {
	*change
	madeIn uint64
}

// owner is the table and the inode that a key begins with.
type owner [numberKeyBytes]byte

func hasNames(table byte) bool { return table == entryTable || table == xattrTable }

func ownerOf[Key string | []byte](key Key) (o owner) {
	copy(o[:], key)
	return o
}

func (o *overlay) get(hash uint64, key []byte) *change {
	c := o.buckets[hash%overlayBuckets]
	for c != nil && (c.hash != hash || c.key != string(key)) {
		c = c.next
	}
	return c
}

func (o *overlay) set(hash uint64, key, value []byte, deleted bool, round uint64) {
	if key[0] == inodeTable {
		*o.written.of(keyNumber(key)) = round
	}
	c := o.get(hash, key)
	if c == nil || c.round != round {
		if c == nil {
			c = o.add(hash, string(key))
		}
		o.aging.push(agingChange{c, round})
		o.made++
	}
	c.value, c.deleted, c.round = bytes.Clone(value), deleted, round
}

func (o *overlay) add(hash uint64, key string) *change {
	bucket := &o.buckets[hash%overlayBuckets]
	c := &change{hash: hash, next: *bucket, key: key}
	*bucket = c
	if hasNames(key[0]) {
		names := o.names[ownerOf(key)]
		if names == nil {
			names = new(skipList[string, *change])
			o.names[ownerOf(key)] = names
		}
		names.insert(key[numberKeyBytes:], c)
	}
	return c
}

// firstName returns the first changed name that is not below the one in key and
// has the same owner, or nil.
func (o *overlay) firstName(key []byte) *skipNode[string, *change] {
	if names := o.names[ownerOf(key)]; names != nil {
		return names.seek(string(key[numberKeyBytes:]))
	}
	return nil
}

// forget drops changes that were last made in a stored round. It goes through
// half as many again as were made since it last ran, and so always catches up.
func (o *overlay) forget(storedRound uint64) {
	limit := idleForgetting + o.made*3/2
	for o.made = 0; limit > 0; limit-- {
		oldest := o.aging.front()
		if oldest == nil || oldest.madeIn > storedRound {
			return
		}
		if oldest.round == oldest.madeIn {
			o.remove(oldest.change)
			o.forgotten = oldest.madeIn
		}
		o.aging.pop()
	}
}

func (o *overlay) remove(c *change) {
	link := &o.buckets[c.hash%overlayBuckets]
	for *link != c {
		link = &(*link).next
	}
	*link = c.next
	if hasNames(c.key[0]) {
		names := o.names[ownerOf(c.key)]
		if names.remove(c.key[numberKeyBytes:]); names.isEmpty() {
			delete(o.names, ownerOf(c.key))
		}
	}
}
