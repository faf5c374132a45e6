package checkpoint

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant/model"
)

// servingBench is a source whose store does its jobs when the test says so.
type servingBench struct {
	*bench
	jobs []func()
}

func newServingBench() *servingBench {
	b := &servingBench{bench: newBench("a1", "c1")}
	mgr := b.manager
	mgr.self.ID, mgr.env, mgr.storing, mgr.store, mgr.server = "a1", b, b, model.New(), newServer()
	return b
}

func (*servingBench) Sign([]byte) []byte { return nil }
func (*servingBench) Now() time.Duration { return 0 }

func (b *servingBench) Do(job func() error, done func()) {
	b.jobs = append(b.jobs, func() {
		_ = job() // the model never fails
		done()
	})
}

func (b *servingBench) ask(ranges int, checkpoint uint64) {
	for range ranges {
		request := &wire.RangeRequest{Checkpoint: checkpoint, Start: numberedKey(backlinkTable, node.Draw(b))}
		b.manager.acceptRange(&node.Peer{ID: "c1", Variant: "c"}, request)
	}
}

// work does all jobs, and counts the answers since the last call.
func (b *servingBench) work() (served, refused int) {
	for _, job := range b.jobs {
		job()
	}
	for _, l := range b.sent {
		if l.GetRange().GetStatement() != nil {
			served++
		} else {
			refused++
		}
	}
	b.jobs, b.sent = nil, nil
	return served, refused
}

func TestAPromotionWaitsForFewScans(t *testing.T) {
	b := newServingBench()
	mgr := b.manager
	mgr.certificates[0] = new(wire.Certificate)
	b.ask(rangesOnStandby, 0)
	b.ask(rangesOnStandby, 1)
	if !mgr.Start(0, func(variant.Machine, *wire.Certificate) {}) {
		t.Fatal("no machine was started")
	}
	for _, when := range []string{"before the machine started", "at its first checkpoint"} {
		if served, refused := b.work(); served != rangesWhenPressed || served+refused != rangesOnStandby {
			t.Errorf("%s it served %d ranges, and refused %d", when, served, refused)
		}
		mgr.queued++
		mgr.serveRanges()
	}
}

// A cell that waits for a store cuts so seldom that it seems to have stopped.
func TestALiarGetsNoMoreScansWhileCheckpointsAreLate(t *testing.T) {
	for _, role := range []wire.Member_Role{wire.Member_ACTIVE, wire.Member_STANDBY} {
		b := newServingBench()
		mgr := b.manager
		mgr.view.Member("a1").Role, mgr.ticks = role, 2*node.Second
		const periods = 4
		var scans int
		for range periods * checkpointTicks {
			b.ask(rangesOnStandby, 0)
			served, _ := b.work()
			scans += served
			mgr.ticks++
			mgr.server.tick()
		}
		if scans != periods*rangesOnStandby {
			t.Errorf("as %v it scanned %d ranges in the time of %d checkpoints", role, scans, periods)
		}
	}
}

// Its refusal could leave a range in doubt to a rotten copy and a liar.
func TestARangeBeyondAShareWaitsForTheNext(t *testing.T) {
	b := newServingBench()
	mgr := b.manager
	mgr.view.Member("a1").Role, mgr.ticks = wire.Member_ACTIVE, 2*node.Second
	b.ask(rangesOnStandby, 0)
	b.work()
	b.ask(rangesWhenPressed, 0)
	for range checkpointTicks {
		mgr.Tick()
	}
	if served, refused := b.work(); served != rangesWhenPressed || refused > 0 {
		t.Errorf("it served %d ranges, and refused %d", served, refused)
	}
}
