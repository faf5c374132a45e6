package txn

import (
	"bytes"
	"errors"
	"slices"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/lsm/lsm"
	"ledgerline/internal/variant/lsm/store"
	"ledgerline/internal/variant/lsm/warm"
)

// Tx is one run of one request. It reads a snapshot and its own writes, and changes nothing until it is committed.
//
// Its methods return no errors, so that rules can be written in a straight line. One that fails unwinds to Run.
type Tx struct {
	trace
	pin Pin
	// serial is the round that runs it, or nil. There it sees the latest state, and has nothing to check later.
	serial *Round
	// source, unless nil, makes its reads of the disk.
	source lsm.Source

	// leads, which outlast a run, are what Paths found of the way to each of its paths.
	leads [2]*Trail
	// memo outlasts a run, so that a second run need not wait for the disk.
	memo memo
	// foretold, which also outlasts a run, is the keys that it has put in the foretellings.
	foretold []string
}

// trace is what a run leaves for the serial stage to check and commit.
type trace struct {
	at Tick
	// guessing says that it records its reads, and writing that it guesses a write, which will be checked against a state later than any that it can see.
	guessing, writing bool
	audit             layout.AuditTerms
	// marks has a mark for each read. They lie apart because they are usually all that a check looks at.
	marks []mark
	reads []read
	// passed has the low half of the hash of each directory whose shape it took, from a trail or by itself.
	passed  []uint32
	scans   []*shelf
	assumed assumptions
	// foreseen are the shapes that it took from the foretellings, and strayed says that it looked there in vain.
	foreseen []read
	strayed  bool
	// unchecked says that it depends on something that it did not record, so it can only warm the memo.
	unchecked bool

	writes    []effect
	touches   []touch
	charge    Charge
	room      Room
	rises     []gaugeRise
	prolonged prolonging
	moved     []uint64
	arrived   []layout.Arrival
	posts     []post
	events    []byte
	recorded  auditEvents
	// sealed has a change for each write and then each touch, from Seal on.
	sealed []change
	// coming is what those will use of the live tables.
	coming live.Coming
}

// read is a value that a transaction depends on.
type read struct {
	key   layout.Key
	hash  uint64
	value []byte
}

func (r *read) set(key layout.Key, hash uint64, value []byte) {
	r.key = key
	r.hash = hash
	r.value = value
}

// mark is the low half of the hash of a read's key.
type mark struct {
	hash uint32
	// shapeOnly says that the transaction looked for a directory's shape, and found no directory.
	shapeOnly bool
}

// memo is what the store has answered. Under one pin that stays true of every record that has no change in the history.
type memo struct {
	records []read
	ranges  []*store.Range
}

func (m *memo) find(key layout.Key, hash uint64) *read {
	for i := range m.records {
		if m.records[i].hash == hash && m.records[i].key.Equal(key) {
			return &m.records[i]
		}
	}
	return nil
}

func (m *memo) keep(key layout.Key, hash uint64, value []byte) {
	if m.find(key, hash) == nil {
		extend(&m.records).set(key, hash, value)
	}
}

// Guess begins a run that records its reads, against the latest snapshot.
func (tx *Tx) Guess(pin Pin, source lsm.Source) {
	tx.restart(pin, pin.history.Latest())
	tx.source = source
	tx.guessing = true
}

// GuessWrite is Guess for a run that only Holds will check.
func (tx *Tx) GuessWrite(pin Pin, source lsm.Source) {
	tx.Guess(pin, source)
	tx.writing = true
}

// View begins a run against a snapshot that the store has not passed.
func (tx *Tx) View(pin Pin, at Snapshot) { tx.restart(pin, at) }

func (tx *Tx) restart(pin Pin, at Snapshot) {
	tx.Discard()
	tx.pin = pin
	tx.at = at.Tick
	tx.audit = at.Audit
	tx.serial = nil
	tx.guessing = false
	tx.writing = false
	tx.source = nil
	tx.unchecked = false
	empty(&tx.reads)
	empty(&tx.foreseen)
	tx.strayed = false
	tx.scans = tx.scans[:0]
	tx.marks = tx.marks[:0]
	tx.passed = tx.passed[:0]
	empty(&tx.assumed.unusual)
	tx.assumed.settings = nil
	tx.assumed.denied = 0
	tx.assumed.claimant = live.Claimant{}
	tx.assumed.attempt = live.Attempt{}
	tx.assumed.disturbed = live.Disturbance{}
}

// Reset makes the transaction as new, but for its buffers. It is needed before a run under another pin.
func (tx *Tx) Reset() {
	tx.Release()
	tx.restart(Pin{}, Snapshot{})
	empty(&tx.memo.records)
	tx.leads = [2]*Trail{}
}

// WarmBuffers asks for the memory in which a usual run is recorded. Its last user was probably on another processor.
func (tx *Tx) WarmBuffers() {
	warm.RoomToWrite(tx.marks, 1)
	warm.RoomToWrite(tx.reads, 3)
	warm.RoomToWrite(tx.passed, 24)
	warm.RoomToWrite(tx.memo.records, 1)
	warm.RoomToWrite(tx.writes, 3)
	warm.RoomToWrite(tx.touches, 1)
	warm.RoomToWrite(tx.rises, 1)
	warm.RoomToWrite(tx.assumed.unusual, 1)
	warm.RoomToWrite(tx.recorded.encoded, 128)
	warm.RoomToWrite(tx.recorded.lengths, 1)
}

// Release gives up what the transaction shares with others, which is usually nothing. It must be reset before another run.
func (tx *Tx) Release() {
	tx.retract()
	for _, fetched := range tx.memo.ranges {
		fetched.Release()
	}
	empty(&tx.memo.ranges)
}

// Discard drops the effects so far, and keeps what was read.
func (tx *Tx) Discard() {
	empty(&tx.writes)
	empty(&tx.touches)
	empty(&tx.posts)
	tx.charge = Charge{}
	tx.room = Room{}
	tx.rises = tx.rises[:0]
	tx.prolonged = prolonging{}
	tx.moved = tx.moved[:0]
	tx.arrived = tx.arrived[:0]
	tx.sealed = nil
	tx.events = tx.events[:0]
	tx.recorded.clear()
}

// empty leaves an empty list alone, since every pointer that is stored costs the collector while that runs.
func empty[T any](list *[]T) {
	if len(*list) > 0 {
		clear(*list)
		*list = (*list)[:0]
	}
}

// extend adds an item to a list, and leaves it to the caller to set every field. Appending
// a large item would build it on the stack, and copying it from there waits for all earlier stores.
func extend[T any](list *[]T) *T {
	if len(*list) == cap(*list) {
		*list = slices.Grow(*list, 1)
	}
	*list = (*list)[:len(*list)+1]
	return &(*list)[len(*list)-1]
}

// failure carries an error from a method of Tx to Run.
type failure struct{ error }

var errBrokenInvariant = errors.New("a record is missing that the specification's invariants promise")

// Run calls body, which uses the transaction. A guess can meet a torn state, since the store may
// move past its snapshot. That is no error: the guess just does not hold.
func (tx *Tx) Run(body func()) (err error) {
	defer func() {
		switch thrown := recover().(type) {
		case nil:
		case failure:
			tx.unchecked = true
			if !tx.guessing || thrown.error != errBrokenInvariant {
				err = thrown.error
			}
		default:
			panic(thrown)
		}
	}()
	body()
	return nil
}

func check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

// Expect ends the run unless something holds that the invariants promise.
func (tx *Tx) Expect(holds bool) {
	if !holds {
		check(errBrokenInvariant)
	}
}

// Get returns a record's value, or nil.
func (tx *Tx) Get(key layout.Key) []byte { return tx.get(key, false) }

// GetShape is Get for a directory's node, by a caller who will not look at its tally (layout.SameShape).
func (tx *Tx) GetShape(key layout.Key) []byte { return tx.get(key, true) }

// Must is Get for a record that the invariants promise.
func (tx *Tx) Must(key layout.Key) []byte {
	value := tx.Get(key)
	tx.Expect(value != nil)
	return value
}

func (tx *Tx) get(key layout.Key, shapeOnly bool) []byte {
	hash := key.Hash()
	for i := len(tx.writes) - 1; i >= 0; i-- {
		if tx.writes[i].hash == hash && tx.writes[i].key.Equal(key) {
			return tx.writes[i].value
		}
	}
	var value []byte
	if key.Table.IsLive() {
		value = tx.findLive(key, hash)
	} else {
		value = tx.findStored(key, hash, shapeOnly)
	}
	switch {
	case !tx.guessing:
	case shapeOnly && value != nil:
		tx.passed = append(tx.passed, uint32(hash))
	default:
		tx.marks = append(tx.marks, mark{uint32(hash), shapeOnly})
		extend(&tx.reads).set(key, hash, value)
	}
	return value
}

func (tx *Tx) findStored(key layout.Key, hash uint64, shapeOnly bool) []byte {
	h := tx.pin.history
	var last *change
	if !shapeOnly || h.reshaped.mayHaveChanged(hash, tx.pin.stored.Tick) {
		last, _ = h.around(key, hash, tx.at)
	}
	switch {
	case last != nil && last.tick <= tx.pin.stored.Tick && tx.guessing && !shapeOnly:
		// The change may be forgotten before a second run.
		tx.memo.keep(key, hash, last.value)
		return last.value
	case last != nil:
		return last.value
	case tx.isNewerThanStore(key):
		return nil
	case key.Table == layout.Directories || key.Table == layout.Parents:
		value, known := h.store.Cached(key, hash)
		if known {
			return value
		}
	}
	return tx.fetch(key, hash)
}

// Vacant says that a record was absent at some time since the pin, so that the store need not be asked for it.
// That says nothing of the store if the record has changed, as it may have between a read's view and its guess,
// nor if the caller may have it from a directory that was foreseen.
func (tx *Tx) Vacant(key layout.Key) {
	hash := key.Hash()
	last, _ := tx.pin.history.around(key, hash, tx.at)
	if last == nil && len(tx.foreseen) == 0 {
		tx.memo.keep(key, hash, nil)
	}
}

// nameWasTaken reports whether the other table of entries has had a key's name at some time since the pin.
// A name is never in both, so this spares the store the search that follows the moving or removal of an entry.
func (tx *Tx) nameWasTaken(key layout.Key) bool {
	switch key.Table {
	case layout.Entries:
		key.Table = layout.Directories
	case layout.Directories:
		key.Table = layout.Entries
	default:
		return false
	}
	last, _ := tx.pin.history.around(key, key.Hash(), tx.at)
	return last != nil && (last.value != nil || last.old != nil && last.tick > tx.pin.stored.Tick)
}

// isNewerThanStore reports whether a key belongs to an inode or feed that was made after the pin, so that the history has all its records.
func (tx *Tx) isNewerThanStore(key layout.Key) bool { return key.Major >= tx.pin.stored.Base }

// findLive reads the live tables, which are at the latest round, and goes back from there by the history. A change is in the history before it is in the tables.
func (tx *Tx) findLive(key layout.Key, hash uint64) []byte {
	h := tx.pin.history
	if tx.serial != nil && live.HoldsValues(key.Table) {
		return h.live.Get(key)
	}
	// If this is later than the snapshot, the check will find the change and compare.
	if tx.writing && live.HoldsValues(key.Table) {
		return h.live.Fetch(key)
	}
	var value []byte
	if tx.serial != nil {
		value = h.live.Get(key)
	} else {
		value = h.live.Fetch(key)
	}
	last, next := h.around(key, hash, tx.at)
	switch {
	case last != nil:
		return last.value
	case next != nil:
		return next.old
	case value != nil && !live.HoldsValues(key.Table):
		return tx.fetch(key, hash)
	}
	return value
}

func (tx *Tx) fetch(key layout.Key, hash uint64) []byte {
	known := tx.memo.find(key, hash)
	if known != nil {
		return known.value
	}
	if !tx.guessing && tx.nameWasTaken(key) {
		return nil
	}
	tx.countFetch()
	value, err := tx.pin.history.store.Fetch(tx.source, key)
	check(err)
	extend(&tx.memo.records).set(key, hash, value)
	return value
}

func (tx *Tx) countFetch() {
	if tx.serial != nil {
		tx.serial.Fetches++
	}
}

// Put sets a record, or with nil deletes it. It keeps the value.
func (tx *Tx) Put(key layout.Key, value []byte) {
	var old []byte
	if !key.Table.IsLive() || !live.HoldsValues(key.Table) {
		old = tx.Get(key)
	} else {
		old = tx.lastRead(key)
	}
	tx.write(key, old, value)
}

// lastRead returns what a guess last read of a key, if it did. The live tables will say for certain what a write replaces, and this only helps Approach.
func (tx *Tx) lastRead(key layout.Key) []byte {
	const farthest = 64
	for _, r := range slices.Backward(tx.reads[max(len(tx.reads)-farthest, 0):]) {
		if r.key.Equal(key) {
			return r.value
		}
	}
	return nil
}

// Delete deletes a record.
func (tx *Tx) Delete(key layout.Key) { tx.Put(key, nil) }

// Insert is Put for a record that is known not to exist, which saves reading it.
func (tx *Tx) Insert(key layout.Key, value []byte) { tx.write(key, nil, value) }

// Remove is Delete for a record whose value is known, which saves reading it.
func (tx *Tx) Remove(key layout.Key, value []byte) { tx.write(key, value, nil) }

// Drop is Delete for a record that is known to exist, and whose value is empty or will not be compared with a later one of the round.
func (tx *Tx) Drop(key layout.Key) { tx.write(key, []byte{}, nil) }

func (tx *Tx) write(key layout.Key, old, value []byte) {
	extend(&tx.writes).set(tx.pin.history, key, old, value)
}

func same(a, b []byte) bool { return (a == nil) == (b == nil) && bytes.Equal(a, b) }
