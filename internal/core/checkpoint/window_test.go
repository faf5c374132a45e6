package checkpoint

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// wiredBench is a resync without end, whose sources share one wire to it. Only the sizes of their records travel.
type wiredBench struct {
	*bench
	queues map[string][]*transfer
	// These are the bytes that a lane was still waiting for, and the most that any source has had queued.
	useful, mostQueued int
	// lags has by how many checkpoints a source says that it is behind.
	lags map[string]uint64
}

type transfer struct {
	request *wire.RangeRequest
	left    int
}

func newWiredBench(peers ...string) *wiredBench {
	b := &wiredBench{bench: newBench(peers...), queues: map[string][]*transfer{}}
	var spans []span
	for i := range uint64(maxLanes) {
		spans = append(spans, span{numberedKey(backlinkTable, i<<32), numberedKey(backlinkTable, (i+1)<<32)})
	}
	b.manager.rangeBytes, b.manager.resync = usualRangeBytes, newResync(spans, 0, false)
	return b
}

// run returns the useful bytes a second.
func (b *wiredBench) run(seconds, bytesPerSecond int) int {
	mgr, before := b.manager, b.useful
	for range node.Ticks(seconds) * node.Second {
		if mgr.ticks++; mgr.ticks%(node.Second/4) == 0 {
			mgr.certified++
			mgr.certifiedAt, mgr.view.Certified = mgr.ticks, mgr.certified
		}
		for _, m := range mgr.view.Members {
			m.Status.Applied = mgr.certified - b.lags[m.Id]
		}
		if mgr.logged < mgr.certified && !mgr.resync.holdsAt(mgr.logged) {
			mgr.logged++
			mgr.queued, mgr.applied = mgr.logged, mgr.logged
		}
		mgr.budget.Tick(mgr.view.Crowded)
		mgr.tickWindows()
		mgr.stepResync()
		for _, l := range b.sent {
			next := &transfer{request: l.GetRangeRequest()}
			if !next.request.DigestOnly {
				next.left = int(next.request.LimitBytes)
			}
			b.queues[l.to] = append(b.queues[l.to], next)
		}
		b.sent = nil
		b.carry(bytesPerSecond / int(node.Second))
	}
	return (b.useful - before) / seconds
}

// carry shares a tick's bytes among the sources that have something to send.
func (b *wiredBench) carry(bytes int) {
	mgr := b.manager
	var busy []string
	for _, m := range mgr.view.Members {
		queued := 0
		for _, t := range b.queues[m.Id] {
			if t.request.Checkpoint <= mgr.certified {
				queued += t.left + 1
			}
		}
		if b.mostQueued = max(b.mostQueued, queued); queued > 0 {
			busy = append(busy, m.Id)
		}
	}
	for _, id := range busy {
		q := b.queues[id]
		for share := bytes / len(busy); len(q) > 0 && q[0].request.Checkpoint <= mgr.certified; q = q[1:] {
			sent := min(share, q[0].left)
			share -= sent
			if q[0].left -= sent; q[0].left > 0 {
				break
			}
			b.answer(id, q[0].request)
		}
		b.queues[id] = q
	}
}

func (b *wiredBench) answer(from string, request *wire.RangeRequest) {
	awaits := func(l *lane) bool { return l.request.GetCheckpoint() == request.Checkpoint && l.awaited(from) == 0 }
	if !request.DigestOnly && slices.ContainsFunc(b.manager.resync.lanes, awaits) {
		b.useful += int(request.LimitBytes)
	}
	answer := &wire.Range{Request: request, Next: numberedKey(backlinkTable, keyNumber(request.Start)+1)}
	answer.Statement = &wire.Statement{Kind: wire.Statement_RANGE, Number: request.Checkpoint, Subject: request.Subject(), Digests: answer.Digest()}
	b.manager.receiveRange(&node.Peer{ID: from}, answer)
}

func TestAResyncFillsItsWireAndBreaksNoLink(t *testing.T) {
	// A link breaks at 64 MiB, and checkpoints need their part of that.
	const mayQueue = 64<<20 - fetchAhead*usualRangeBytes/partsPerRange
	for _, peers := range [][]string{{"a1", "b1", "c1"}, {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}} {
		for _, wires := range [][]int{{5e6, 120e6}, {120e6, 12e6, 60e6}} {
			b := newWiredBench(peers...)
			for _, carries := range wires {
				b.run(30, carries)
				got := b.run(20, carries)
				t.Logf("%d sources, %d MB/s: %d%%, with up to %d MiB queued", len(peers), carries/1e6, 100*got/carries, b.mostQueued>>20)
				if got < carries*8/10 || b.mostQueued > mayQueue {
					t.Fail()
				}
			}
		}
	}
}

func TestAResyncYieldsToTheSeatsBacklogAndNotToDistance(t *testing.T) {
	const fast = 2e9
	b := newWiredBench("a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2")
	view := b.manager.view
	view.WaitMs, view.Seats = 200, []*wire.Seat{{Executor: "a1"}}
	b.run(5, fast)
	easy := b.run(5, fast)
	view.Budget = &wire.Budget{Full: true}
	b.run(2, fast)
	pressed := b.run(5, fast)
	if easy < 200e6 || pressed > easy/4 || pressed == 0 {
		t.Errorf("it copies %d MB/s while rounds take long, and %d while work waits for the seats", easy/1e6, pressed/1e6)
	}
	b.manager.distant = []string{"a1"}
	b.run(5, fast)
	if apart := b.run(5, fast); apart < easy*9/10 {
		t.Errorf("it copies %d MB/s while work waits for seats on other machines", apart/1e6)
	}
}

func TestAResyncThatAdvancesIsNotSaidToWait(t *testing.T) {
	r := newResync(wholeSpans(), 0, false)
	r.lanes[0].doubt = &doubt{awaitsFellow: true}
	r.meter.advance(tally{}, 60*node.Second)
	if r.awaitsFellow(61*node.Second) || !r.awaitsFellow(65*node.Second) {
		t.Error("the alarm does not go by when a range was last loaded")
	}
}

func TestAResyncOverASlowWireKeepsWhatArrives(t *testing.T) {
	for _, carries := range []int{250e3, 800e3, 2e6} {
		b := newWiredBench("a1", "a2", "b1", "b2", "c1", "c2")
		first := b.run(60, carries)
		later := b.run(60, carries)
		if first < carries/2 || later < carries*7/10 {
			t.Errorf("of %d kB/s it keeps %d%% in its first minute, and %d%% in the second", carries/1e3, 100*first/carries, 100*later/carries)
		}
	}
}

func keyNumber(key []byte) uint64 {
	return ruler{prefix: key[:1], digits: everyByte(), width: numberBytes}.number(key)
}

func TestAResyncFromOtherMachinesYieldsToDelayAndToNothingElse(t *testing.T) {
	const fast = 2e9
	peers := []string{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"}
	b := newWiredBench(peers...)
	b.manager.distant = peers
	view := b.manager.view
	view.Budget, view.WaitMs = &wire.Budget{Full: true}, 30
	b.run(5, fast)
	busy := b.run(5, fast)
	view.Crowded = true
	b.run(10, fast)
	crowded := b.run(10, fast)
	if busy < 200e6 || crowded > 200e3 || crowded == 0 {
		t.Errorf("it copies %d MB/s in a cell that is busy but prompt, and %d kB/s while links are crowded", busy/1e6, crowded/1e3)
	}
}

type busyLoop struct{ *bench }

func (busyLoop) Missed() node.Ticks { return 1 }

func TestTheTimeLeftCountsTicksThatWereLeftOut(t *testing.T) {
	b := newBench()
	mgr := b.manager
	mgr.env, mgr.resync = busyLoop{b}, newResync([]span{{[]byte{entryTable}, []byte{entryTable + 1}}}, 0, false)
	for range 5 * node.Second {
		mgr.Tick()
	}
	half := amount{Records: 1000, Bytes: 90_000}
	mgr.resync.meter.advance(tally{All: half, Entries: half, Files: 2 * half.Records}, mgr.ticks)
	if left := mgr.resync.progress(mgr.ticks).SecondsLeft; left != 10 {
		t.Errorf("half took 10 s, and the rest is said to take %d", left)
	}
}
