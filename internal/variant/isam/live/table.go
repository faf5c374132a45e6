package live

import (
	"math"
	"sync"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/warm"
)

// Epoch names the state after a round. That in which a machine starts is 0.
type Epoch uint64

// Head is the latest state, with the changes of a round that is being applied. Only the writer reads it.
const Head Epoch = math.MaxUint64

// latch is shared by all the tables. The one writer holds it for each change, and others for each read.
type latch struct {
	sync.Mutex
	// epoch is that of the round being applied, and 0 while no history is kept.
	epoch Epoch
}

// Lock tries for some microseconds before it sleeps. The latch is held for less, and a writer that slept could wait milliseconds for a processor.
func (l *latch) Lock() {
	const tries = 1 << 14
	for range tries {
		taken := l.TryLock()
		if taken {
			return
		}
	}
	l.Mutex.Lock()
}

// Table is rows in memory, with what they were before each round that is not yet stored. A row that is absent has the zero value.
type Table[K, V comparable] struct {
	latch   *latch
	rows    hashed[K, V]
	history history[K, V]
	form    form[K, V]
	// reader saves an allocation for each record that is followed.
	reader field.Reader
	// changed, unless nil, keeps indexes and counts up with each change. The latch is held.
	changed func(key K, before, after V)
}

// form says how the rows of a table are written as records. A table that is derived from others has none.
type form[K, V comparable] struct {
	table      byte
	writeKey   func(*field.Writer, K)
	readKey    func(*field.Reader) K
	writeValue func(*field.Writer, V)
	readValue  func(*field.Reader) V
}

// Get is for the writer.
func (t *Table[K, V]) Get(key K) V { return t.rows.get(key) }

// Warm is for the writer. It makes a row quicker to get for a while.
func (t *Table[K, V]) Warm(key K) {
	tag := t.rows.warm(key)
	if t.history.chains != nil {
		warm.Object(&t.history.chains[tag%historyChains])
	}
}

// At returns a row as of an epoch that has not been forgotten.
func (t *Table[K, V]) At(epoch Epoch, key K) V {
	if epoch == Head {
		return t.rows.get(key)
	}
	t.latch.Lock()
	defer t.latch.Unlock()
	_, tag := t.rows.locate(key)
	return t.history.rewind(epoch, key, tag, t.rows.get(key))
}

// Set is for the writer.
func (t *Table[K, V]) Set(key K, value V) {
	t.latch.Lock()
	t.set(key, value)
	t.latch.Unlock()
}

// Delete is for the writer.
func (t *Table[K, V]) Delete(key K) {
	var absent V
	t.Set(key, absent)
}

func (t *Table[K, V]) set(key K, value V) {
	shard, tag := t.rows.locate(key)
	row := shard.at(key, tag)
	before := *row
	*row = value
	var absent V
	if value == absent {
		shard.remove(key, tag)
	}
	if before == value {
		return
	}
	if t.latch.epoch != 0 {
		t.history.remember(t.latch.epoch, key, tag, before, value)
	}
	if t.changed != nil {
		t.changed(key, before, value)
	}
}

// anyTable is what tables of all types can do.
type anyTable interface {
	follow(change record.Change)
	warmRecord(key []byte)
	appendChanges(changes *record.Batch, scratch *field.Writer)
	forget(through Epoch)
	appendChangedKeys(keys *record.Batch)
}

func (t *Table[K, V]) keyOf(key []byte) K {
	t.reader = key[1:]
	return t.form.readKey(&t.reader)
}

func (t *Table[K, V]) valueOf(value []byte) V {
	t.reader = value
	return t.form.readValue(&t.reader)
}

func (t *Table[K, V]) follow(change record.Change) {
	var row V
	if !change.Deleted {
		row = t.valueOf(change.Value)
	}
	t.set(t.keyOf(change.Key), row)
	// It would keep the whole batch alive.
	t.reader = nil
}

func (t *Table[K, V]) warmRecord(key []byte) { t.Warm(t.keyOf(key)) }

func (t *Table[K, V]) appendChanges(changes *record.Batch, w *field.Writer) {
	var absent V
	if t.history.epoch != t.latch.epoch {
		return
	}
	for row := range t.history.after(t.history.earlier) {
		if row.after == row.before {
			continue
		}
		t.spell(w, row.key)
		if row.after == absent {
			changes.Delete(*w)
			continue
		}
		keyBytes := len(*w)
		t.form.writeValue(w, row.after)
		changes.Put((*w)[:keyBytes], (*w)[keyBytes:])
	}
}

func (t *Table[K, V]) spell(w *field.Writer, key K) {
	*w = append((*w)[:0], t.form.table)
	t.form.writeKey(w, key)
}

func (t *Table[K, V]) forget(through Epoch) { t.history.forget(through) }

func (t *Table[K, V]) appendChangedKeys(keys *record.Batch) {
	var w field.Writer
	for row := range t.history.after(t.history.forgotten) {
		t.spell(&w, row.key)
		keys.Delete(w)
	}
}
