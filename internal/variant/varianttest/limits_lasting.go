package varianttest

import (
	"strings"

	"ledgerline/meta"
)

// This file reaches the limits that a cursor or a lease must outlast.

// testStretches has a cursor outlive as many leaps as it may, and then one more.
func testStretches(r *rig) {
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpMkdir, Path: "d", Mode: 0o700})
	changes := meta.Request{Op: meta.OpChanges, Path: "d"}
	changes.Cursor = r.expect(meta.OK, alice, meta.Request{Op: meta.OpWatch, Path: "d"}).Cursor
	touch := func(int) meta.Request { return meta.Request{Op: meta.OpSetAttr, Path: "d", Set: meta.SetAtime} }
	for leaps := 1; leaps <= meta.OlderStretches+1; leaps++ {
		r.leap(100)
		r.repeat(meta.OK, alice, 1, touch)
		if events := r.expect(meta.OK, alice, changes).Events; len(events) != leaps {
			r.t.Fatalf("the model shows %d events after %d leaps", len(events), leaps)
		}
	}
	r.leap(100)
	r.repeat(meta.OK, alice, 1, touch)
	r.refuse(meta.CursorExpired, alice, changes)
	if raceDetector {
		return
	}
	// The ring then passes most stretches, which the next jump drops.
	r.repeat(meta.OK, alice, meta.OwnerEvents-5, touch)
	r.leap(100)
	r.repeat(meta.OK, alice, 1, touch)
}

// testRenewalsBeyondRetryUnits brings a name to its retry units, and then to twice as many, beside leases and handles that it must be able to keep and give up.
func testRenewalsBeyondRetryUnits(r *rig) {
	const sessions = meta.ShareRetries / meta.RetrySlots
	holder := r.openSessions(alice, 1+sessions)
	r.expect(meta.OK, alice, meta.Request{Op: meta.OpCreate, Path: "f", Mode: 0o600, Value: strings.Repeat("l", 2*meta.RetryUnitBytes)})
	var held []meta.Reply
	for id := range uint64(2) {
		held = append(held, r.expect(meta.OK, alice, meta.Request{Op: meta.OpOpen, Path: "f", Session: holder, ID: 1 + id, LeaseMode: meta.Shared, TTL: 1000}))
	}
	for turn, op := range []meta.Op{meta.OpNonce, meta.OpSetAttr} {
		r.begin()
		for i := range meta.ShareRetries {
			r.add(meta.Call{Caller: alice, Request: meta.Request{Op: op, Path: "f", Session: holder + 1 + uint64(i/meta.RetrySlots), ID: uint64(1 + i + turn*meta.ShareRetries)}})
		}
		r.end()
		// The second turn uses the same slots, of which the first has filled two.
		twice := func(code meta.Code, slot uint64, request meta.Request) {
			r.t.Helper()
			request.Session, request.ID, request.TTL = holder, slot+uint64(turn*meta.RetrySlots), 2000
			r.expect(code, alice, request)
			r.expect(code, alice, request)
		}
		lease, handle := held[turn].Lease.ID, held[turn].Handle
		twice(meta.Overloaded, 3, meta.Request{Op: meta.OpClose, Handle: handle, Flags: meta.AndSet, Set: meta.SetAtime})
		twice(meta.OK, 3, meta.Request{Op: meta.OpRenew, Lease: lease})
		twice(meta.OK, 3, meta.Request{Op: meta.OpRelease, Lease: lease})
		twice(meta.OK, 4, meta.Request{Op: meta.OpClose, Handle: handle})
		twice(meta.LeaseLost, 5, meta.Request{Op: meta.OpRelease, Lease: lease})
		twice(meta.BadHandle, 5, meta.Request{Op: meta.OpClose, Handle: handle})
	}
}
