package badger

import (
	"bytes"
	"fmt"
	"math"

	"ledgerline/internal/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// view is one goroutine's way to the records, with its buffers. When the store
// fails, records seem absent and err says why, so that the rules need not ask
// after every step.
type view struct {
	store     *store
	shortcuts *shortcuts
	// overlay and sessions are nil for prefetching, which races with Apply.
	overlay  *overlay
	sessions *sessions
	// highestStored is a number above which the store has nothing that the
	// overlay lacks. It spares new directories the search for absent names.
	highestStored uint64
	hint          *hint // for the call in hand
	err           error

	key, reply encoder
	scanned    page
	touched    uint64 // see warmBatch

	// recent is the page of the last miss, since the next is often its neighbour.
	recent           page
	recentGeneration uint64
	hasRecent        bool
}

func newView(s *store, shortcuts *shortcuts) *view {
	return &view{store: s, shortcuts: shortcuts, hint: noHint, highestStored: math.MaxUint64, key: make(encoder, 0, numberKeyBytes+meta.MaxName+1)}
}

// keyOf returns a key that is valid until the next is made.
func (v *view) keyOf(table byte, number uint64, name string) encoder {
	v.key = append(v.key[:0].byte(table).be64(number), name...)
	return v.key
}

func (v *view) mayBeStored(key []byte) bool {
	return keyNumber(key) <= v.highestStored || key[0] == eventTable
}

// get returns a value that stays valid and must not be written to.
func (v *view) get(key []byte) (value []byte, found bool) {
	hash := v.store.cache.hash(key)
	if v.overlay != nil {
		if c := v.overlay.get(hash, key); c != nil {
			return c.value, !c.deleted
		}
	}
	if !v.mayBeStored(key) {
		return nil, false
	}
	if value, found, known := v.store.cache.get(hash, key); known {
		return value, found
	}
	return v.fetch(hash, key)
}

func (v *view) fetch(hash uint64, key []byte) (value []byte, found bool) {
	generation := v.store.cache.generation.Load()
	if !v.hasRecent || v.recentGeneration != generation || !v.recent.spans(key) {
		err := v.store.read(&v.recent, key)
		if v.recentGeneration, v.hasRecent = generation, err == nil; err != nil {
			v.fail(err)
			return nil, false
		}
	}
	value, found = v.recent.get(key)
	return v.store.cache.fill(hash, record.Change{Key: key, Value: value, Deleted: !found}, generation), found
}

func (v *view) fail(err error) {
	if v.err == nil {
		v.err = err
	}
}

// require returns a record that another refers to.
func (v *view) require(table byte, number uint64) (value []byte, found bool) {
	if value, found = v.get(v.keyOf(table, number, "")); !found {
		v.fail(fmt.Errorf("%w: record %d of table %c is missing", variant.ErrCorrupt, number, table))
	}
	return value, found
}

// record returns the record of an inode that need not exist.
func (v *view) record(inode uint64) (record []byte, found bool) {
	if record = v.hintedRecord(inode); record != nil {
		return record, true
	}
	return v.get(v.keyOf(inodeTable, inode, ""))
}

// requireRecord returns the record of an inode that another record refers to.
func (v *view) requireRecord(inode uint64) (record []byte, found bool) {
	if record = v.hintedRecord(inode); record != nil {
		return record, true
	}
	return v.require(inodeTable, inode)
}

// load reads an inode that need not exist.
func (v *view) load(n *inode, number uint64) bool {
	record, found := v.record(number)
	if found {
		n.decode(number, record)
	}
	return found
}

// loadRequired reads an inode that an entry or a handle refers to.
func (v *view) loadRequired(n *inode, number uint64) bool {
	record, found := v.requireRecord(number)
	if found {
		n.decode(number, record)
	}
	return found
}

// entry returns the inode that a directory has under a name, or 0.
func (v *view) entry(dir uint64, name string) uint64 {
	if inode, known := v.hintedEntry(dir, name); known {
		return inode
	}
	value, found := v.get(v.keyOf(entryTable, dir, name))
	if !found {
		return 0
	}
	return (*decoder)(&value).uint()
}

// names yields a directory's entries or an inode's xattrs with names above
// after, ascending. The arguments are valid only during the call.
func (v *view) names(table byte, number uint64, after string, yield func(name, value []byte) bool) {
	start := bytes.Clone(v.keyOf(table, number, after).byte(0))
	var changed *skipNode[string, *change]
	if v.overlay != nil {
		changed = v.overlay.firstName(start)
	}
	more := true
	yieldChanged := func() {
		more = changed.value.deleted || yield([]byte(changed.key), changed.value.value)
		changed = changed.next()
	}
	if v.mayBeStored(start) {
		v.fail(v.store.scan(&v.scanned, start, encoder{table}.be64(number+1), func(key, value []byte) bool {
			name, shadowed := key[numberKeyBytes:], false
			for more && changed != nil && changed.key <= string(name) {
				shadowed = changed.key == string(name)
				yieldChanged()
			}
			more = more && (shadowed || yield(name, value))
			return more
		}))
	}
	for more && changed != nil {
		yieldChanged()
	}
}

// beginReply starts a reply at the end of dst, and returns where.
func (v *view) beginReply(dst []byte) (start int) {
	v.reply = append(dst, byte(meta.OK))
	return len(dst)
}

// endReply gives up the buffer, with no sections in it if code is an error.
func (v *view) endReply(start int, code meta.Code) []byte {
	dst := v.reply
	if v.reply = nil; code != meta.OK {
		dst = append(dst[:start], byte(code))
	}
	return dst
}

func (v *view) replyAttr(n *inode) { v.reply = v.reply.byte(attrTag).uint(n.number).bytes(n.record) }
