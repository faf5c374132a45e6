// Package trace notes when a node sends and receives the messages that carry requests,
// while somebody asks it to. The lab joins several nodes' notes, to show where a request's time goes.
package trace

import (
	"encoding/gob"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/wire"
)

const (
	// Path is where a node serves a trace, which is a gob of events.
	Path = "/debug/messages"
	// Span is how long one trace lasts.
	Span = 250 * time.Millisecond
	// maxEvents bounds a trace's memory.
	maxEvents = 50_000
)

// Kind is what a message did. The kind of node says whether it was sent or received.
type Kind uint8

// The kinds of event, in the order in which a request meets them.
const (
	// Submitted is a bundle between its gateway and the leader.
	Submitted Kind = iota
	// Previewed is a round that has been proposed, and Delivered one that is committed, between the leader and a seat.
	Previewed
	Delivered
	// Placed is a bundle of reads between the leader and a seat, and Confirmed the leader's word on it to the gateway.
	Placed
	Confirmed
	// Replied is a bundle's reply, between an executor and the gateway.
	Replied
)

// Event is one bundle or round in one message. It holds nothing that a client sent.
type Event struct {
	Kind Kind
	// At is the time of day, in nanoseconds.
	At            int64
	Bundle, Round uint64
	// Requests and Reads describe a submitted bundle.
	Requests uint32
	Reads    bool
	// Executor is the author of a reply.
	Executor string
}

// Recorder serves one trace at a time. Between traces, a message costs it one load.
type Recorder struct {
	on     atomic.Bool
	mu     sync.Mutex
	events []Event
}

// Note takes a message that has just been sent or received.
func (r *Recorder) Note(m *wire.Message) {
	if !r.on.Load() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	at := time.Now().UnixNano()
	add := func(e Event) {
		if len(r.events) < maxEvents {
			e.At = at
			r.events = append(r.events, e)
		}
	}
	for _, b := range m.GetSubmission().GetBundles() {
		add(Event{Kind: Submitted, Bundle: b.Id, Requests: b.Count, Reads: b.Reads})
	}
	if preview := m.GetDeliveries().GetPreview(); preview != nil {
		add(Event{Kind: Previewed, Round: preview.Number})
	}
	for _, d := range m.GetDeliveries().GetDeliveries() {
		add(Event{Kind: Delivered, Round: d.Number})
	}
	for _, p := range m.GetDeliveries().GetPlacements() {
		add(Event{Kind: Placed, Bundle: p.GetBundle().GetId()})
	}
	for _, id := range m.GetConfirmation().GetBundles() {
		add(Event{Kind: Confirmed, Bundle: id})
	}
	for _, reply := range m.GetReplies().GetReplies() {
		add(Event{Kind: Replied, Bundle: reply.Bundle, Round: reply.Round, Executor: m.GetReplies().GetStatement().GetExecutor()})
	}
}

// ServeHTTP answers after Span.
func (r *Recorder) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	r.mu.Lock()
	busy := r.on.Swap(true)
	if !busy {
		r.events = nil
	}
	r.mu.Unlock()
	if busy {
		http.Error(w, "another trace is under way", http.StatusConflict)
		return
	}
	time.Sleep(Span)
	r.mu.Lock()
	events := r.events
	r.events = nil
	r.on.Store(false)
	r.mu.Unlock()
	_ = gob.NewEncoder(w).Encode(events) // the reader has the better error
}
