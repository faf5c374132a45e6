package model

import (
	"fmt"
	"iter"
	"strings"

	"github.com/tidwall/btree"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// state is the records of §2, with the rules and the two times of the latest round.
//
// The index holds nothing of its own: it is always the sum of what indexEntries
// gives for each record, without the keys whose sum is 0. The log holds every put and
// delete since the round began, so that a refused write can be undone.
type state struct {
	records *btree.Map[string, string]
	index   *btree.Map[string, int]
	log     []former

	rules     meta.Rules
	now       int64
	leaseTime uint64

	// auditAtStart is the audit record as the round found it, and events are the round's so far (§22).
	auditAtStart auditLog
	events       []encoder
}

// former is a record as it was before a put or a delete.
type former struct {
	key, value string
	existed    bool
}

func newState(records *btree.Map[string, string]) *state {
	s := &state{records: records, index: new(btree.Map[string, int])}
	for k, value := range s.scan("") {
		s.addToIndex(k, value, +1)
	}
	return s
}

// snapshot returns a copy that later writes leave alone.
func (s *state) snapshot() *state {
	return &state{records: s.records.Copy(), index: s.index.Copy(), rules: s.rules, now: s.now, leaseTime: s.leaseTime}
}

// isBeforeVersion9 reports whether the differences of version 8 (§19) apply.
func (s *state) isBeforeVersion9() bool { return s.rules < meta.Rules9 }

func (s *state) has(key string) bool {
	_, found := s.records.Get(key)
	return found
}

// need returns a record that the invariants promise.
func (s *state) need(key string) string {
	value, found := s.records.Get(key)
	if !found {
		panic(fmt.Sprintf("there is no record %q", key))
	}
	return value
}

func (s *state) put(key string, value encoder) {
	s.log = append(s.log, s.set(key, string(value), true))
}
func (s *state) delete(key string) { s.log = append(s.log, s.set(key, "", false)) }

func (s *state) set(key, value string, exists bool) former {
	old, existed := s.records.Get(key)
	if existed {
		s.addToIndex(key, old, -1)
	}
	if exists {
		s.records.Set(key, value)
		s.addToIndex(key, value, +1)
	} else {
		s.records.Delete(key)
	}
	return former{key, old, existed}
}

// undo goes back to when the log had this length.
func (s *state) undo(length int) {
	for i := len(s.log) - 1; i >= length; i-- {
		s.set(s.log[i].key, s.log[i].value, s.log[i].existed)
	}
	s.log = s.log[:length]
}

// touched returns each record that the round put or deleted, as it was at the start.
func (s *state) touched() (touched []former) {
	seen := map[string]bool{}
	for _, f := range s.log {
		if !seen[f.key] {
			touched = append(touched, f)
		}
		seen[f.key] = true
	}
	return touched
}

// changes returns the round's changes (§3).
func (s *state) changes() (changes record.Batch) {
	for _, first := range s.touched() {
		value, exists := s.records.Get(first.key)
		switch {
		case exists && (!first.existed || value != first.value || first.key[0] == valueTable):
			changes.Put([]byte(first.key), []byte(value))
		case !exists && first.existed:
			changes.Delete([]byte(first.key))
		}
	}
	return changes
}

// scan yields the records whose keys have a prefix. They must not change meanwhile.
func (s *state) scan(prefix string) iter.Seq2[string, string] {
	return ascend(s.records, prefix, prefix)
}

// scanAfter is scan for the keys above one.
func (s *state) scanAfter(prefix, key string) iter.Seq2[string, string] {
	return ascend(s.records, prefix, key+"\x00")
}

// keyAfter returns the first key of scanAfter.
func (s *state) keyAfter(prefix, key string) (next string, found bool) {
	for k := range s.scanAfter(prefix, key) {
		return k, true
	}
	return "", false
}

func ascend[V any](m *btree.Map[string, V], prefix, start string) iter.Seq2[string, V] {
	return func(yield func(string, V) bool) {
		m.Ascend(start, func(key string, value V) bool {
			return strings.HasPrefix(key, prefix) && yield(key, value)
		})
	}
}

// all is a limit that is never reached.
const all = -1

// keys returns the first few keys that have a prefix.
func (s *state) keys(prefix string, limit int) (keys []string) {
	for k := range s.scan(prefix) {
		if len(keys) == limit {
			break
		}
		keys = append(keys, k)
	}
	return keys
}

func (s *state) hasAny(table byte) bool { return len(s.keys(key(table), 1)) > 0 }
