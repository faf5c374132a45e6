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
	names table[skipList[string, *change]] // by owner
	aging queue[agingChange]               // by round
	made  int                              // how many have joined aging since the last forget

	written written
	// forgotten is the latest round of which any change has been dropped.
	forgotten uint64
	touched   uint64 // see warmBatch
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

// ownerOf joins the table and the inode that a key with a name begins with.
func ownerOf[Key string | []byte](key Key) uint64 {
	owner := keyNumber([]byte(key[:numberKeyBytes])) << 1
	if key[0] == xattrTable {
		owner++
	}
	return owner
}

func hasNames(table byte) bool { return table == entryTable || table == xattrTable }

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
		o.names.add(ownerOf(key)).insert(key[numberKeyBytes:], c)
	}
	return c
}

// touch brings the buckets of some hashes near the processor, and their first changes.
func (o *overlay) touch(hashes []uint64) (sum uint64) {
	firsts := make([]*change, 0, 3*warmBatch)
	for _, hash := range hashes {
		firsts = append(firsts, o.buckets[hash%overlayBuckets])
	}
	for _, c := range firsts {
		if c != nil {
			sum += c.hash
		}
	}
	return sum
}

// warmOldest touches what the next changes to be forgotten will need.
func (o *overlay) warmOldest() {
	hashes := make([]uint64, 0, warmBatch)
	for _, oldest := range o.aging.next(warmBatch) {
		hashes = append(hashes, oldest.hash)
		o.touched += uint64(oldest.key[0])
	}
	o.touched += o.touch(hashes)
}

// firstName returns the first changed name that is not below the one in key and
// has the same owner, or nil.
func (o *overlay) firstName(key []byte) *skipNode[string, *change] {
	if names := o.names.find(ownerOf(key)); names != nil {
		return names.seek(string(key[numberKeyBytes:]))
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
		names := o.names.find(ownerOf(c.key))
		if names.remove(c.key[numberKeyBytes:]); names.isEmpty() {
			o.names.remove(ownerOf(c.key))
		}
	}
}
