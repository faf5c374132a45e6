package txn

import (
	"sync"

	"ledgerline/internal/variant/lsm/layout"
)

// foretellings are the places to which the guesses of living plans move directories. A client may use such a path
// before the move is applied, and a guess that stopped there would leave the serial stage to fetch what lies beyond.
//
// Nothing in it need be true: a read that comes from here is always checked.
type foretellings struct {
	mu       sync.RWMutex
	expected map[string]foretelling
}

type foretelling struct {
	node []byte
	by   *Tx
}

// Foretell lets other guesses know that this one moves a directory to a key, until it is reset.
func (tx *Tx) Foretell(key layout.Key, node []byte) {
	if !tx.guessing {
		return
	}
	encoded := key.Encoded()
	tx.foretold = append(tx.foretold, encoded)
	a := &tx.pin.history.foretellings
	a.mu.Lock()
	defer a.mu.Unlock()
	a.expected[encoded] = foretelling{node, tx}
}

// HasForetold reports whether any run since the last reset has moved a directory.
func (tx *Tx) HasForetold() bool { return len(tx.foretold) > 0 }

func (tx *Tx) retract() {
	if !tx.HasForetold() {
		return
	}
	a := &tx.pin.history.foretellings
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, key := range tx.foretold {
		if a.expected[key].by == tx {
			delete(a.expected, key)
		}
	}
	empty(&tx.foretold)
}

// Foresee is for a write that has just found no directory by GetShape. If one is about to arrive, a guess
// takes its shape as having been read instead. Its tally may be older than the pin.
func (tx *Tx) Foresee(key layout.Key) (node []byte) {
	if !tx.guessing {
		return nil
	}
	a := &tx.pin.history.foretellings
	a.mu.RLock()
	node = a.expected[key.Encoded()].node
	a.mu.RUnlock()
	last := len(tx.reads) - 1
	if node == nil || last < 0 || !tx.reads[last].key.Equal(key) {
		tx.strayed = true
		return nil
	}
	tx.foreseen = append(tx.foreseen, read{key, tx.reads[last].hash, node})
	tx.reads[last] = read{}
	tx.reads = tx.reads[:last]
	tx.marks = tx.marks[:last]
	return node
}

// HasStrayed reports whether the last run missed a directory, which a guess that had not yet run may move there.
func (tx *Tx) HasStrayed() bool { return tx.strayed }

func (r *Round) cameTrue(foreseen []read) bool {
	for _, expected := range foreseen {
		last, _ := r.history.around(expected.key, expected.hash, r.Tick)
		if last == nil || last.value == nil || !layout.SameShape(expected.value, last.value) {
			return false
		}
	}
	return true
}
