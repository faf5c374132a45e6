package badger

import (
	"bytes"
	"fmt"
	"math"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// view is one goroutine's way to the records, with its buffers. When the store
// fails, records seem absent and err says why, so that the rules need not ask
// after every step.
type view struct {
	store     *store
	shortcuts *shortcuts
	gaps      *gaps
	// overlay and sessions are nil for prefetching, which races with Apply.
	overlay  *overlay
	sessions *sessions
	// highestStored is a number above which the store has nothing that the
	// overlay lacks. It spares new directories the search for absent names.
	highestStored uint64
	hint          *hint // for the call in hand
	err           error
	// rules are those of the latest round. Prefetch, whose walks decide nothing, has none.
	rules meta.Rules

	key, reply encoder
	reader     reader
	merger     merger
	keeper
	touched uint64 // see warmBatch

	// While noting is set, what is read from the store is added to notes.
	noting bool
	notes  record.Batch
}

func newView(s *store, shortcuts *shortcuts, gaps *gaps) *view {
	return &view{store: s, shortcuts: shortcuts, gaps: gaps, hint: noHint, highestStored: math.MaxUint64, key: make(encoder, 0, numberKeyBytes+meta.MaxName+1)}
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
	if v.overlay != nil {
		if c := v.overlay.get(keyHasher.hash(key), key); c != nil {
			return c.value.value, !c.value.deleted
		}
		if !v.mayBeStored(key) {
			return nil, false
		}
		if c, known := v.noted(key); known {
			return c.Value, !c.Deleted
		}
	}
	value, found = v.fetch(key)
	if v.noting && len(v.notes)+len(value) < maxNotesBytes {
		v.notes.Add(record.Change{Key: key, Value: value, Deleted: !found})
	}
	return value, found
}

// fetch is get from the store alone.
func (v *view) fetch(key []byte) (value []byte, found bool) {
	v.reader.values = v.reader.values[:0]
	stored, found, err := v.store.get(&v.reader, v.store.index.find(key), key)
	if v.fail(err); !found {
		return nil, false
	}
	return v.keep(v.reader.unpack(&stored)), true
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

// names yields a directory's entries or an inode's xattrs from a name
// on, ascending. The arguments are valid only during the call.
func (v *view) names(table byte, number uint64, from string, yield func(name, value []byte) bool) {
	start := bytes.Clone(v.keyOf(table, number, from))
	var changed *changeNode
	if v.overlay != nil {
		changed = v.overlay.firstName(start)
	}
	more := true
	yieldChanged := func() {
		more = changed.value.deleted || yield(changed.name, changed.value.value)
		changed = changed.next()
	}
	if v.mayBeStored(start) {
		v.fail(v.store.scan(&v.merger, start, encoder{table}.be64(number+1), func(key, value []byte) bool {
			name, shadowed := key[numberKeyBytes:], false
			for more && changed != nil && bytes.Compare(changed.name, name) <= 0 {
				shadowed = bytes.Equal(changed.name, name)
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
