package rules

import (
	"bytes"
	"slices"
	"sync"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/btree/sorted"
)

// maxChained is the most edits that a tray has in no order.
const maxChained = 8

// A tray has the latest edit of each of its keys that is not filed yet, and perhaps of others.
type tray struct {
	mu sync.Mutex
	// edited is the last tick that changed any key of the tray.
	edited tick
	// The edits are either chained from first or, if there have been many, in crowd by their keys.
	first *edit
	crowd *sorted.List[*edit]
	// gaps are true of the latest state.
	gaps *gaps
}

func (t *tray) emptyIfFiled(filed tick) {
	if t.edited <= filed {
		t.first = nil
		t.crowd = nil
	}
}

func (t *tray) seek(key []byte) sorted.Position {
	return t.crowd.Seek(func(e **edit) bool { return bytes.Compare((*e).key, key) < 0 })
}

// find returns the edit of a key, or nil.
func (t *tray) find(key []byte) *edit {
	if t.crowd != nil {
		found := t.crowd.At(t.seek(key))
		if found != nil && bytes.Equal((*found).key, key) {
			return *found
		}
	}
	for e := t.first; e != nil; e = e.next {
		if bytes.Equal(e.key, key) {
			return e
		}
	}
	return nil
}

// set returns the edit that it made, or nil if the key had one in the same round already.
func (t *tray) set(wanted edit, filed tick) *edit {
	t.emptyIfFiled(filed)
	former := t.find(wanted.key)
	if former != nil && former.tick == wanted.tick {
		former.value = wanted.value
		return nil
	}
	made := new(wanted)
	if t.crowd == nil {
		t.addToChain(made, former, filed)
	} else {
		t.addToCrowd(made, former, filed)
	}
	t.edited = made.tick
	return made
}

func (t *tray) addToChain(made, former *edit, filed tick) {
	made.next = t.first
	t.first = made
	count := 1
	for link := &made.next; *link != nil; {
		e := *link
		if e == former || e.tick <= filed {
			*link = e.next
		} else {
			link = &e.next
			count++
		}
	}
	if count <= maxChained {
		return
	}
	t.crowd = new(sorted.List[*edit])
	for t.first != nil {
		e := t.first
		t.first = e.next
		e.next = nil
		t.crowd.Insert(t.seek(e.key), e)
	}
}

func (t *tray) addToCrowd(made, former *edit, filed tick) {
	if former != nil {
		t.crowd.Delete(t.seek(former.key))
	}
	if t.edited != made.tick {
		t.crowd.DeleteFunc(func(e *edit) bool { return e.tick <= filed })
	}
	t.crowd.Insert(t.seek(made.key), made)
}

// from returns in order the changes from start up to but not including end. It may stop after so many.
func (t *tray) from(start, end []byte, enough int) (changes []record.Change) {
	if t.crowd != nil {
		for e := range t.crowd.From(t.seek(start)) {
			if len(changes) == enough || bytes.Compare((*e).key, end) >= 0 {
				break
			}
			changes = append(changes, (*e).change())
		}
		return changes
	}
	for e := t.first; e != nil; e = e.next {
		if bytes.Compare(start, e.key) <= 0 && bytes.Compare(e.key, end) < 0 {
			changes = append(changes, e.change())
		}
	}
	slices.SortFunc(changes, byKey)
	return changes
}
