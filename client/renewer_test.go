package client

import (
	"testing"
	"time"

	"ledgerline/meta"
)

// holder is a session and a lease that are renewed on a bench.
type holder struct {
	*cellSession
	lease *Lease
}

func (b *bench) hold(ttl time.Duration) holder {
	session, err := b.cell.client.OpenSession(b.t.Context(), ttl)
	if err != nil {
		b.t.Fatal(err)
	}
	h := holder{cellSession: session.first.Load()}
	// Acquire would start the watch for suspensions, which is shared with tests that run on the real clock.
	h.lease = newLease(h.cellSession, meta.Lease{ID: 1}, ttl, leaseClock())
	return h
}

func (h holder) expectToLast(t *testing.T, span time.Duration, meanwhile func()) {
	t.Helper()
	for began := time.Now(); time.Since(began) < span; time.Sleep(100 * time.Millisecond) {
		meanwhile()
		if h.lease.Err() != nil {
			t.Fatalf("after %v: %v", time.Since(began), h.lease.Err())
		}
	}
}

func (h holder) send(count int, r meta.Request) {
	for range count {
		h.cell.start(h.cellSession, &r, func(*meta.Reply, error) {})
	}
}

func TestARenewalThatFailsIsRepeated(t *testing.T) {
	onNewBench(t, 1, func(b *bench) {
		h := b.hold(time.Minute)
		b.set(0, faults["refusing"])
		time.Sleep(55 * time.Second)
		b.set(0, well)
		h.expectToLast(b.t, time.Minute, func() {})
	})
}

func TestRenewalsDoNotWaitForTheSlotsOfRefusedWrites(t *testing.T) {
	onNewBench(t, 1, func(b *bench) {
		h := b.hold(time.Second)
		b.set(0, manner{wait: well.wait, code: meta.NoMajority, renews: true})
		h.send(2*meta.RetrySlots, meta.Request{Op: meta.OpMkdir, Path: "d"})
		h.expectToLast(b.t, 5*time.Second, func() {})
	})
}

func TestRenewalsPassWhatTheGatewayHasYetToRead(t *testing.T) {
	onNewBench(t, 1, func(b *bench) {
		h := b.hold(2 * time.Second)
		b.set(0, manner{reading: 200 * time.Microsecond})
		h.expectToLast(b.t, 6*time.Second, func() { h.send(1500, meta.Request{Op: meta.OpStat}) })
		h.expectToLast(b.t, time.Minute, func() {})
		b.cell.mu.Lock()
		defer b.cell.mu.Unlock()
		if b.cell.bypass.link != nil {
			b.t.Error("the second link is kept for good")
		}
	})
}

func TestAHolderIsBackWithinAFractionOfItsTTL(t *testing.T) {
	const ttl = time.Second
	for _, fault := range []string{"killed", "refusing"} {
		onNewBench(t, 3, func(b *bench) {
			h := b.hold(ttl)
			for range 10 {
				b.setAll(faults[fault])
				time.Sleep(15 * time.Second)
				b.setAll(well)
				time.Sleep(ttl / 4)
				if !h.session.KeptAlive(0) {
					b.t.Fatalf("%s: no keepalive yet", fault)
				}
			}
		})
	}
}

func TestUrgentCallsLeaveALineFirst(t *testing.T) {
	var l line
	calls := map[uint64]*call{}
	for tag, op := range []meta.Op{meta.OpStat, meta.OpRenew, meta.OpRelease, meta.OpKeepAlive, meta.OpMkdir} {
		k := &call{tag: uint64(tag), op: op}
		calls[k.tag] = k
		l.push(k)
	}
	delete(calls, 0)
	for _, want := range []uint64{1, 3, 2, 4} {
		k := l.first(calls)
		if k.tag != want {
			t.Fatalf("call %d left in place of %d", k.tag, want)
		}
		l.pop(k)
	}
}
