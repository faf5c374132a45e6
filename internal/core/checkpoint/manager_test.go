package checkpoint_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

func TestASeatAttestsOnlyChangesThatWouldSurviveAPowerCut(t *testing.T) {
	const checkpoints = 20
	c := newCell(t, "a1")
	env := c.executors[0].env
	attested := 0
	env.OnSend = func(letter nodetest.Letter) {
		s := letter.GetStatement()
		if s.GetKind() != wire.Statement_CHECKPOINT {
			return
		}
		attested++
		kept := false
		err := checkpoint.Read(env.AfterPowerCut().Disk(), func(number uint64, _ *wire.Certificate, changes record.Batch) error {
			digest := sha256.Sum256(changes)
			kept = kept || number == s.Number && bytes.HasSuffix(s.Digests, digest[:])
			return nil
		})
		if err != nil || !kept {
			t.Fatalf("checkpoint %d was attested before it was durable; the error is %v", s.Number, err)
		}
	}
	c.churn(checkpoints)
	if attested != checkpoints {
		t.Errorf("%d of %d checkpoints were attested", attested, checkpoints)
	}
}

// The monitors forget each checkpoint at once, and the store's files lag by up to 25. Only the checkpoint log lies between.
func TestAPowerCutLosesNoCheckpointThatWasReportedApplied(t *testing.T) {
	for _, active := range []bool{false, true} {
		c := newCell(t, "a1")
		e := c.add("b1", habit{flushEvery: 25})
		c.awaitCurrent(e)
		e.active = active
		c.afterJob = func(worker *executor) {
			if worker != e {
				return
			}
			alone := &cell{t: t, states: c.states}
			reborn := &executor{habit: e.habit}
			alone.start(reborn, e.env.AfterPowerCut())
			if reborn.status().Phase != wire.Status_WHOLE || reborn.status().Applied < e.status().Applied {
				t.Fatalf("it reports checkpoint %d, and after a power cut %v", e.status().Applied, reborn.status())
			}
		}
		for range 60 {
			c.forgotten = e.status().Applied
			c.churn(1)
		}
		c.awaitCurrent(e)
		if e.status().KeptAfter == 0 {
			t.Error("it forgot no checkpoint")
		}
	}
}

func TestWhatASeatMadeReachesItsStoreOnlyIfItIsCertified(t *testing.T) {
	var truth, lie record.Batch
	truth.Put(key('p', 1), []byte("true"))
	lie.Put(key('p', 1), []byte("fake"))
	const number = 2
	for name, made := range map[string]struct {
		changes record.Batch
		chain   []byte
		taken   bool
	}{
		"the same":      {truth, chainAt(number), true},
		"other changes": {lie, chainAt(number), false},
		"another chain": {truth, chainAt(number + 1), false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t, "a1")
			e := c.add("b1", habit{flushEvery: 1})
			c.run(cutTicks)
			started := e.Start(0, func(variant.Machine, *wire.Certificate) {})
			if !started {
				t.Fatalf("no machine started at checkpoint %d", number-1)
			}
			e.Make(number, []record.Batch{made.changes}, made.chain)
			c.cut(truth, nil)
			if (e.status().Applied == number) != made.taken {
				t.Errorf("its store is at checkpoint %d", e.status().Applied)
			}
			// Out of its seat, it gets the true changes from a peer.
			e.Stopped()
			c.awaitCurrent(e)
		})
	}
}

// A variant may share tables between its store and its machine, which must then agree.
func TestAStoreTakesNothingFromAnEarlierMachineWhileAnotherRuns(t *testing.T) {
	var truth, lie record.Batch
	truth.Put(key('e', 1), []byte("true"))
	lie.Put(key('e', 1), []byte("fake"))
	const number = 2
	c := newCell(t, "a1")
	e := c.add("b1", habit{flushEvery: 1})
	c.run(cutTicks)
	start := func() {
		if !e.Start(0, func(variant.Machine, *wire.Certificate) {}) {
			t.Fatal("no machine started")
		}
	}
	start()
	e.Make(number, []record.Batch{truth}, chainAt(number))
	c.run(1)
	e.Stopped()
	start()
	digest := sha256.Sum256(truth)
	certificate := &wire.Certificate{Rules: uint32(meta.OldestRules), Number: number, Chain: chainAt(number), Digest: digest[:], Size: uint64(len(truth))}
	e.Receive(nodetest.Peer("m1", node.Monitor), &wire.Message{Body: &wire.Message_Certificates{Certificates: &wire.Certificates{Certificates: []*wire.Certificate{certificate}}}})
	for range node.Second {
		e.Tick()
	}
	e.Make(number, []record.Batch{lie}, chainAt(number))
	e.Flush()
	for e.env.RunJob() {
		e.Flush()
	}
	if e.status().Applied == number {
		t.Error("the store took a checkpoint that differs from its machine's")
	}
}

// The store fetches ahead of what it takes, so a machine can start while later checkpoints are at hand.
func TestAStoreTakesNothingThatWasFetchedWhileAMachineRuns(t *testing.T) {
	c := newCell(t, "a1")
	e := c.add("b1", habit{flushEvery: 1})
	c.run(cutTicks)
	e.away = true
	c.churn(7)
	e.away = false
	var from uint64
	c.afterJob = func(worker *executor) {
		if worker == e && from == 0 {
			e.Start(2, func(_ variant.Machine, start *wire.Certificate) { from = start.Number })
		}
	}
	c.run(node.Second)
	if from == 0 || from == c.certified() || e.status().Applied != from {
		t.Errorf("a machine started at checkpoint %d of %d and made nothing, and its store is at %d", from, c.certified(), e.status().Applied)
	}
}

// A large backlog stops execution, and only execution can replace what an earlier machine made.
func TestWhatAnEarlierMachineMadeIsNoBacklog(t *testing.T) {
	var changes record.Batch
	changes.Put(key('e', 1), []byte("uncertified"))
	c := newCell(t, "a1")
	e := c.add("b1", habit{flushEvery: 1})
	c.run(cutTicks)
	for range 2 {
		started := e.Start(0, func(variant.Machine, *wire.Certificate) {})
		if !started || e.Backlog() != 0 {
			t.Fatalf("started is %v, with a backlog of %d bytes", started, e.Backlog())
		}
		e.Make(2, []record.Batch{changes}, chainAt(2))
		c.run(1)
		if e.Backlog() != len(changes) {
			t.Errorf("the backlog is %d bytes, of the %d that the machine made", e.Backlog(), len(changes))
		}
		e.Stopped()
	}
}

func TestNoDecommissionedIncarnationIsServed(t *testing.T) {
	const decommissioned = 2
	c := newCell(t, "a1", "b1")
	server := c.executors[0]
	c.executors[1].decommissioned = decommissioned
	c.churn(1)
	for _, request := range []*wire.Message{
		{Body: &wire.Message_CheckpointRequest{CheckpointRequest: &wire.CheckpointRequest{Number: c.certified()}}},
		{Body: &wire.Message_RangeRequest{RangeRequest: &wire.RangeRequest{Checkpoint: c.certified(), LimitBytes: rangeBytes}}},
	} {
		for _, id := range []string{"b1", "stranger"} {
			for incarnation := uint64(1); incarnation <= decommissioned+1; incarnation++ {
				server.Receive(&node.Peer{ID: id, Kind: node.Executor, Incarnation: incarnation}, request)
				for server.env.RunJob() {
				}
				served := len(server.env.TakeSent()) > 0
				if served != (id == "b1" && incarnation > decommissioned) {
					t.Errorf("incarnation %d of %s sent %v, and served is %v", incarnation, id, request, served)
				}
			}
		}
	}
}

// The sweep is kept past every record, as an intruder could wait for it to be.
func TestASpotCheckCanFindAnyAlteredRecord(t *testing.T) {
	for _, table := range []byte(tables) {
		for _, number := range []uint64{0, numbers / 2, numbers - 1} {
			c := newCell(t, "a1", "b1", "c1")
			a1 := c.executors[0]
			b1 := c.executors[1]
			altered := c.executors[2]
			alter(t, altered, key(table, number))
			for slices.EqualFunc(a1.audits, altered.audits, bytes.Equal) && c.certified() < 1000 {
				c.cut(nil, &wire.Audit{Start: []byte("z"), Seed: c.random.Uint64()})
			}
			if slices.EqualFunc(a1.audits, altered.audits, bytes.Equal) {
				t.Errorf("%d audits missed record %d of table %c", len(altered.audits), number, table)
			}
			if len(a1.audits) != len(altered.audits) || !slices.EqualFunc(a1.audits, b1.audits, bytes.Equal) {
				t.Errorf("the audits of equal stores differ, or some were not answered")
			}
		}
	}
}

// alter writes a record behind a store manager's back.
func alter(t *testing.T, e *executor, key []byte) {
	var forged record.Batch
	forged.Put(key, []byte("forged"))
	e.lies = true
	err := e.store.Load(forged)
	if err != nil {
		t.Fatal(err)
	}
}

// The cell goes on writing and deleting, also while the newcomer is away.
func TestAResyncEndsWithTheCellsStateWhereverThePowerIsCut(t *testing.T) {
	for _, h := range []habit{{1, false}, {3, false}, {3, true}, {7, true}} {
		t.Run(fmt.Sprintf("%+v", h), func(t *testing.T) {
			for cutAt, cut := 1, true; cut; cutAt++ {
				c := newCell(t, "a1", "b1")
				c.forgetThePast()
				e := c.add("c1", h)
				jobs := 0
				c.afterJob = func(worker *executor) {
					if worker == e {
						jobs++
					}
					if worker == e && jobs == cutAt {
						c.cutPower(e)
						e.away = true
					}
				}
				for !e.away && e.Durable(c.certified()).GetNumber() == 0 {
					c.churn(1)
				}
				cut = e.away
				c.churn(5)
				e.away = false
				c.awaitCurrent(e)
			}
		})
	}
}

func TestOneVariantCannotMisleadAResync(t *testing.T) {
	// inRanges has a liar change each range that it has signed, before it leaves.
	inRanges := func(change func(*wire.Range)) func(*testing.T, *executor) {
		return func(_ *testing.T, e *executor) {
			e.env.OnSend = func(letter nodetest.Letter) {
				if letter.GetRange().GetStatement() != nil {
					change(letter.GetRange())
				}
			}
		}
	}
	claimTheEnd := func(r *wire.Range) { r.Next = nil }
	dropARecord := func(r *wire.Range) { _, r.Records, _ = record.Batch(r.Records).Next() }
	signed := func(change func(*wire.Range)) func(*wire.Range) {
		return func(r *wire.Range) {
			if !r.Request.DigestOnly {
				change(r)
				r.Statement.Digests = r.Digest()
			}
		}
	}
	for name, corrupt := range map[string]func(*testing.T, *executor){
		"its copies hold the same false records": func(t *testing.T, e *executor) {
			for _, table := range []byte(tables) {
				alter(t, e, key(table, numbers))
			}
		},
		"it skips to a range's end":           inRanges(claimTheEnd),
		"it skips to the end, and signs that": inRanges(signed(claimTheEnd)),
		"it drops a record":                   inRanges(dropARecord),
		"it drops a record, and signs that":   inRanges(signed(dropARecord)),
	} {
		t.Run(name, func(t *testing.T) {
			// Each newcomer draws its sources differently.
			for newcomer := range 10 {
				c := newCell(t, "a1", "b1", "c1", "c2", "c3")
				c.forgetThePast()
				for _, liar := range c.executors[2:] {
					corrupt(t, liar)
				}
				c.awaitCurrent(c.add(fmt.Sprint("d", newcomer), habit{flushEvery: 1}))
			}
		})
	}
}

// The cell fails the test if the newcomer is ever whole with the altered records.
func TestARottenCopyAndALiarCannotMisleadAResync(t *testing.T) {
	for name, refuses := range map[string]string{"all serve": "", "a sound copy refuses": "b1"} {
		t.Run(name, func(t *testing.T) {
			for newcomer := range 10 {
				c := newCell(t, "a1", "a2", "b1", "b2", "c1", "c2", "d1", "e1")
				c.forgetThePast()
				for _, e := range c.executors {
					id := e.env.Self().ID
					if id == "a1" || id[0] == 'c' {
						for _, table := range []byte(tables) {
							alter(t, e, key(table, numbers))
						}
					}
					e.env.OnSend = func(letter nodetest.Letter) {
						if id == refuses && letter.GetRange() != nil {
							letter.GetRange().Statement = nil
						}
					}
				}
				c.awaitCurrent(c.add(fmt.Sprint("f", newcomer), habit{flushEvery: 1}))
			}
		})
	}
}

func TestAResyncWaitsWhileTheCopiesAreTied(t *testing.T) {
	c := newCell(t, "a1", "a2", "b1", "b2", "c1", "c2")
	c.forgetThePast()
	rotten := c.executors[0]
	for _, e := range []*executor{rotten, c.executors[4], c.executors[5]} {
		alter(t, e, key(tables[0], numbers))
	}
	newcomer := c.add("b3", habit{flushEvery: 1})
	c.churn(100)
	rotten.away = true
	c.awaitCurrent(newcomer)
}

func TestANewLeaderIsSentTheLatestAuditsAgain(t *testing.T) {
	const keptAudits = 32
	c := newCell(t, "a1", "b1")
	for range keptAudits + 3 {
		c.cut(nil, &wire.Audit{Seed: c.random.Uint64()})
	}
	e := c.executors[0]
	want := e.audits[len(e.audits)-keptAudits:]
	e.audits = nil
	e.Reattest()
	for _, letter := range e.env.TakeSent() {
		c.deliver(e, letter)
	}
	if !slices.EqualFunc(e.audits, want, bytes.Equal) {
		t.Errorf("it repeated %d audits, which are not the last %d", len(e.audits), keptAudits)
	}
}

// The monitors' bound on kept checkpoints goes by this figure.
func TestTheBytesThatAreSaidToBeKeptAreThoseNotForgotten(t *testing.T) {
	c := newCell(t, "a1", "b1")
	standby := c.add("c1", habit{flushEvery: 1})
	c.awaitCurrent(standby)
	for _, kept := range []uint64{25, 5, 20} {
		c.churn(30)
		c.forgotten = c.certified() - kept
		c.churn(2)
		for _, e := range c.executors {
			status := e.status()
			var want uint64
			for _, certificate := range c.certificates[c.forgotten+1 : status.Applied+1] {
				want += certificate.Size
			}
			if status.KeptBytes != want || status.KeptAfter != c.forgotten {
				t.Errorf("%s keeps %d bytes after checkpoint %d, want %d after %d", e.env.Self().ID, status.KeptBytes, status.KeptAfter, want, c.forgotten)
			}
		}
	}
}
