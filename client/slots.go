package client

import (
	"math/bits"

	"ledgerline/meta"
)

const (
	noSlot = -1
	// renewalSlots are kept for renewals, because a write that the cell refuses keeps its slot for seconds.
	renewalSlots = 64
)

// slots deals out a session's request IDs (spec/SPEC.md §6). They rise, and each
// falls in the lowest free slot, so that the cell keeps few retry records.
type slots struct {
	count uint64
	used  [meta.RetrySlots / 64]uint64
	taken int
	// first is the ID that was taken when no slot was in use. No call that has a slot has a lower one.
	first uint64
	// waiting has no call for which there is room.
	waiting line
}

func (s *slots) hasRoomFor(op meta.Op) bool {
	return s.taken < meta.RetrySlots-renewalSlots || op.IsUrgent() && s.taken < meta.RetrySlots
}

// take gives a call a slot and returns its ID. If there is no room the call joins
// the queue, and the ID is only a stand-in.
func (s *slots) take(k *call) (id uint64, ok bool) {
	if !s.hasRoomFor(k.op) {
		s.waiting.push(k)
		return 1, false
	}
	word := 0
	for ^s.used[word] == 0 {
		word++
	}
	bit := bits.TrailingZeros64(^s.used[word])
	s.used[word] |= 1 << bit
	s.taken++
	s.count++
	k.slot = 64*word + bit
	id = s.count*meta.RetrySlots + uint64(k.slot)
	if s.taken == 1 {
		s.first = id
	}
	return id, true
}

// number gives a write its ID, as take does.
func (s *cellSession) number(k *call, r *meta.Request) (ready bool) {
	r.ID, ready = s.slots.take(k)
	if ready && s.session.sendsUnanswered.Load() {
		r.Unanswered = s.slots.first
	}
	return ready
}

// SendUnanswered has the session's later writes tell the cell which replies it may forget, as a program that
// numbers its own writes does. The library's IDs reuse their slots, so only a load that tests the cell needs this.
func (s *Session) SendUnanswered() { s.sendsUnanswered.Store(true) }

// passOn frees a slot, and sends the next call that waits if that has made room for it.
func (s *cellSession) passOn(slot int) {
	s.slots.used[slot/64] &^= 1 << (slot % 64)
	s.slots.taken--
	k := s.slots.waiting.first(s.cell.calls)
	if k == nil || !s.slots.hasRoomFor(k.op) {
		return
	}
	s.slots.waiting.pop(k)
	var r meta.Request
	_ = r.Decode(string(k.request)) // start checked it
	s.number(k, &r)
	s.cell.callBytes -= len(k.request)
	k.request = r.Append(k.request[:0])
	s.cell.callBytes += len(k.request)
	s.cell.send(k)
}
