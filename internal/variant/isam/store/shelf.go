package store

import (
	"math/bits"
	"slices"
	"sync/atomic"
)

// shelf keeps the bodies of pages that are read again and again, which spares a system call, a copy and a checksum.
// A page never changes and its name is never reused, so nothing here is ever wrong. It is read without a lock.
//
// Each page has one place. It is let in when it is fetched twice with no other use of that place between, so
// a store that is far larger than the memory makes little garbage, and a page that nobody wants any more gives way.
type shelf struct {
	places []shelfPlace
	// pages counts those that are kept. Beyond what room returns, hand goes round the places and empties them.
	pages atomic.Int64
	room  func() (bytes int)
	hand  atomic.Uint64
}

type shelfPlace struct {
	kept atomic.Pointer[keptPage]
	// candidate is the hash of the last page that was turned away, or 0.
	candidate atomic.Uint64
}

type keptPage struct {
	id   pageID
	body []byte
}

// newShelf is called while room is at its greatest. Spare places make it rare for two busy pages to share one.
func newShelf(room func() (bytes int)) *shelf {
	return &shelf{places: make([]shelfPlace, 2*room()/blockBytes+1), room: room}
}

// placeOf puts the pages of an area side by side.
func (s *shelf) placeOf(id pageID) (place *shelfPlace, hash uint64) {
	hash = uint64(id.area) * 0x9e3779b97f4a7c15
	first, _ := bits.Mul64(hash, uint64(len(s.places)))
	return &s.places[(first+uint64(id.page))%uint64(len(s.places))], hash + uint64(id.page)
}

// get returns nil if the page is not kept.
func (s *shelf) get(id pageID) []byte {
	place, _ := s.placeOf(id)
	kept := place.kept.Load()
	if kept == nil || kept.id != id {
		return nil
	}
	if place.candidate.Load() != 0 {
		place.candidate.Store(0)
	}
	return kept.body
}

// offer is told of each page that was fetched. It copies what it keeps.
func (s *shelf) offer(id pageID, body []byte) {
	place, hash := s.placeOf(id)
	if len(body) > blockBytes || s.get(id) != nil || place.candidate.Swap(hash) != hash {
		return
	}
	if place.kept.Swap(&keptPage{id, slices.Clone(body)}) == nil {
		s.pages.Add(1)
	}
	for most := int64(s.room() / blockBytes); s.pages.Load() > most; {
		next := &s.places[s.hand.Add(1)%uint64(len(s.places))]
		if next.kept.Swap(nil) != nil {
			s.pages.Add(-1)
		}
	}
}
