package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/api"
	"ledgerline/meta"
)

// These tests run on a pretended clock, so their times are exact on any machine.

// manner is how a pretend gateway treats what it is sent. Only a paused one keeps a ping waiting.
type manner struct {
	wait time.Duration
	code meta.Code
	// reading is how long it takes over each request before it reads the next.
	reading time.Duration
	// While it is paused or stalled, it holds its replies back.
	paused, stalled, dead bool
	// renews says that urgent requests succeed whatever the code is, and cutOff that its frames say it is.
	renews, cutOff bool
	// cause is that of an Overloaded, unless it is 0.
	cause meta.Cause
}

func (m manner) reply(op meta.Op) []byte {
	const sessionSection = 4
	switch {
	case op == meta.OpOpenSession && m.code == meta.OK:
		return []byte{byte(meta.OK), sessionSection, 1}
	case op.IsUrgent() && m.renews:
		return meta.OK.Reply()
	case m.cause != 0:
		return meta.Refusal{Cause: m.cause}.Reply()
	}
	return m.code.Reply()
}

var well = manner{wait: 3 * time.Millisecond}

// bench is a client of some pretend gateways.
type bench struct {
	t    *testing.T
	cell *cell

	mu      sync.Mutex
	manners []manner
	changed chan struct{}
	conns   [][]net.Conn
	dials   int
	// got counts requests by gateway, and copies by path. The latter includes trials.
	got    []int
	copies map[string]int
	ids    uint64
	// worst is the longest wait of a call, and failures are the calls' errors.
	worst    time.Duration
	failures []error
}

// onBench runs a test once the client has had time to make its spare.
func onBench(t *testing.T, gatewayCount int, test func(*bench)) {
	onNewBench(t, gatewayCount, func(b *bench) {
		b.offer(1000, 2*time.Second)
		test(b)
	})
}

func onNewBench(t *testing.T, gatewayCount int, test func(*bench)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bench{t: t, changed: make(chan struct{}), conns: make([][]net.Conn, gatewayCount), got: make([]int, gatewayCount), copies: map[string]int{}}
		for range gatewayCount {
			b.manners = append(b.manners, well)
		}
		c := &Client{patience: defaultPatience, linked: make(chan struct{}, 1)}
		b.cell = newCell(c, 0, gatewaysAt(make([]string, gatewayCount)))
		b.cell.dial = b.dial
		c.known.Store(&[]*cell{b.cell})
		b.cell.hold()()
		<-c.linked
		defer func() {
			c.Close()
			b.setAll(manner{dead: true})
			time.Sleep(time.Minute)
		}()
		test(b)
	})
}

func (b *bench) set(gateway int, m manner) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.manners[gateway] = m
	close(b.changed)
	b.changed = make(chan struct{})
	if m.dead {
		for _, conn := range b.conns[gateway] {
			conn.Close()
		}
	}
}

func (b *bench) setAll(m manner) {
	for gateway := range b.manners {
		b.set(gateway, m)
	}
}

// await returns a gateway's manner once that lets it reply.
func (b *bench) await(gateway int, ping bool) manner {
	for {
		b.mu.Lock()
		m, changed := b.manners[gateway], b.changed
		b.mu.Unlock()
		if !m.paused && (ping || !m.stalled) {
			return m
		}
		<-changed
	}
}

func (b *bench) dial(_, _ context.Context, gateway int, _ bool) (*link, error) {
	b.mu.Lock()
	b.dials++
	b.mu.Unlock()
	time.Sleep(2 * time.Millisecond)
	if b.await(gateway, true).dead {
		return nil, errors.New("refused")
	}
	near, far := net.Pipe()
	b.mu.Lock()
	b.conns[gateway] = append(b.conns[gateway], far)
	b.mu.Unlock()
	go b.serve(gateway, far)
	s := &socket{Conn: near, gathering: true}
	return newLink(gateway, s, s), nil
}

func (b *bench) serve(gateway int, conn net.Conn) {
	frames := api.BareReader{From: conn, MaxBodyBytes: api.MaxFrameBytes}
	readAt := now()
	for _, items, err := frames.Next(); err == nil; _, items, err = frames.Next() {
		var tags []uint64
		var ops []meta.Op
		b.mu.Lock()
		for tag, request, rest, ok := api.CutItem(items); ok; tag, request, rest, ok = api.CutItem(rest) {
			var r meta.Request
			_ = r.Decode(string(request))
			b.got[gateway]++
			b.copies[r.Path]++
			tags = append(tags, tag)
			ops = append(ops, r.Op)
		}
		readAt = max(readAt, now()) + time.Duration(len(tags))*b.manners[gateway].reading
		b.mu.Unlock()
		unread := readAt - now()
		go func() {
			time.Sleep(unread)
			m := b.await(gateway, tags == nil)
			if tags != nil {
				time.Sleep(m.wait)
			}
			var replies []byte
			for i, tag := range tags {
				replies = api.AppendItem(replies, tag, m.reply(ops[i]))
			}
			kind := api.KindItems
			if m.cutOff {
				kind = api.KindCutOff
			}
			_, _ = conn.Write(api.AppendBare(nil, kind, replies))
		}()
	}
}

// offer sends reads and writes with request IDs in turn.
func (b *bench) offer(perSecond int, span time.Duration) {
	gap := time.Second / time.Duration(perSecond)
	for range span / gap {
		b.ids++
		r := meta.Request{Op: meta.OpStat, Path: fmt.Sprint(b.ids)}
		if b.ids%2 == 0 {
			r.Op, r.Session, r.ID = meta.OpMkdir, 1, b.ids
		}
		began := time.Now()
		b.cell.start(nil, &r, func(_ *meta.Reply, err error) {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.worst = max(b.worst, time.Since(began))
			if err != nil {
				b.failures = append(b.failures, err)
			}
		})
		time.Sleep(gap)
	}
}

// tally is what has happened so far. Extra counts the trials and the repetitions.
type tally struct {
	dials, calls, extra, trials int
	got                         []int
}

func (b *bench) tally() tally {
	synctest.Wait()
	b.mu.Lock()
	defer b.mu.Unlock()
	sum := tally{dials: b.dials, calls: int(b.ids), extra: -int(b.ids), trials: b.copies["/"], got: append([]int{}, b.got...)}
	for _, n := range b.got {
		sum.extra += n
	}
	return sum
}

func (b *bench) expectAllAnsweredWithin(limit time.Duration) {
	b.t.Helper()
	time.Sleep(2 * defaultPatience)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.worst > limit || len(b.failures) > 0 {
		b.t.Errorf("a call took %v, and %d failed: %v", b.worst, len(b.failures), b.failures[:min(1, len(b.failures))])
	}
}

var faults = map[string]manner{
	"killed":   {dead: true},
	"paused":   {paused: true},
	"cut off":  {stalled: true},
	"refusing": {code: meta.NoMajority},
	"slow":     {wait: 300 * time.Millisecond},
}

func TestAGatewaysFaultCostsAMoment(t *testing.T) {
	for name, fault := range faults {
		for _, rate := range []int{3, 1000} {
			t.Run(fmt.Sprint(name, " at ", rate), func(t *testing.T) {
				onNewBench(t, 3, func(b *bench) {
					b.offer(rate, 2*time.Second)
					b.set(0, fault)
					b.offer(rate, 9*time.Second)
					b.set(0, well)
					b.offer(rate, 8*time.Second)
					before := b.tally()
					b.offer(rate, time.Second)
					if home := b.tally().got[0] - before.got[0]; home != rate {
						t.Errorf("afterwards the preferred gateway got %d requests of %d", home, rate)
					}
					limit := 50 * time.Millisecond
					if fault.code != meta.OK {
						limit = 150 * time.Millisecond // a call that was refused thrice rests for up to 60 ms
					}
					b.expectAllAnsweredWithin(limit)
				})
			})
		}
	}
}

func TestAClientWithoutASpareMakesOneAtOnce(t *testing.T) {
	onNewBench(t, 3, func(b *bench) {
		b.set(0, faults["paused"])
		b.offer(3, time.Second)
		b.expectAllAnsweredWithin(150 * time.Millisecond)
	})
}

func TestAStallOfTheCellMakesNoConnectionAndRepeatsNoCall(t *testing.T) {
	onBench(t, 3, func(b *bench) {
		before := b.tally()
		b.setAll(manner{stalled: true})
		b.offer(1000, 3*time.Second)
		b.setAll(well)
		b.offer(1000, 10*time.Second)
		b.expectAllAnsweredWithin(3100 * time.Millisecond)
		if after := b.tally(); after.dials != before.dials || after.extra != after.trials || after.trials > 2 {
			t.Errorf("from %+v to %+v", before, after)
		}
	})
}

func TestAStallInWhichGatewaysRefuseMakesNoConnection(t *testing.T) {
	onBench(t, 3, func(b *bench) {
		before := b.tally()
		b.setAll(faults["refusing"])
		b.offer(100, 3*time.Second)
		b.setAll(well)
		b.offer(100, 10*time.Second)
		b.expectAllAnsweredWithin(defaultPatience)
		if after := b.tally(); after.dials != before.dials || after.trials > 24 {
			t.Errorf("from %+v to %+v", before, after)
		}
	})
}

// On a starved machine, each gateway in turn is far slower than the others.
func TestHedgingAddsABoundedShare(t *testing.T) {
	onBench(t, 3, func(b *bench) {
		for range 200 {
			b.cell.mu.Lock()
			slow := b.cell.link.gateway
			b.cell.mu.Unlock()
			b.setAll(well)
			b.set(slow, manner{wait: 150 * time.Millisecond})
			b.offer(1000, 100*time.Millisecond)
		}
		b.expectAllAnsweredWithin(400 * time.Millisecond)
		if sum := b.tally(); sum.extra == sum.trials || sum.extra > sum.calls/hedgeCost+20 {
			t.Errorf("%+v", sum)
		}
	})
}

func TestTheOnlyGoodGatewayIsFound(t *testing.T) {
	for name, fault := range faults {
		if fault.wait > 0 {
			continue // two that are slow alike are taken for a slow cell
		}
		t.Run(name, func(t *testing.T) {
			onBench(t, 3, func(b *bench) {
				b.cell.mu.Lock()
				links := append([]*link{}, b.cell.links...)
				b.cell.mu.Unlock()
				for _, l := range links {
					if l != nil {
						b.set(l.gateway, fault)
					}
				}
				b.offer(100, widenAfter+time.Second)
				time.Sleep(time.Second)
				b.mu.Lock()
				b.worst, b.failures = 0, nil
				b.mu.Unlock()
				b.offer(100, time.Second)
				b.expectAllAnsweredWithin(10 * time.Millisecond)
			})
		})
	}
}

func TestNoCallFailsWhenAGatewayAndItsSpareAreCutOff(t *testing.T) {
	onBench(t, 3, func(b *bench) {
		b.cell.mu.Lock()
		links := append([]*link{}, b.cell.links...)
		b.cell.mu.Unlock()
		// A gateway takes a second to find that it is cut off.
		for _, knows := range []bool{false, true} {
			for _, l := range links {
				if l != nil {
					b.set(l.gateway, manner{stalled: true, cutOff: knows})
				}
			}
			b.offer(100, time.Second)
		}
		b.offer(100, widenAfter)
		b.expectAllAnsweredWithin(2 * time.Second)
	})
}

func TestAClientWithoutASpareLeavesASlowGateway(t *testing.T) {
	onNewBench(t, 3, func(b *bench) {
		b.set(0, faults["slow"])
		b.offer(3, time.Second)
		b.expectAllAnsweredWithin(150 * time.Millisecond)
	})
}

func TestWhatIsRepeatedThroughAnotherGateway(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		request meta.Request
		after   time.Duration
	}{
		"a read":             {meta.Request{Op: meta.OpStat}, 0},
		"a write with an ID": {meta.Request{Op: meta.OpMkdir, Session: 1, ID: 1}, 0},
		"a hold":             {meta.Request{Op: meta.OpHold, Name: "h", Session: 1, ID: 1}, lastingTrouble},
		"a write without":    {meta.Request{Op: meta.OpMkdir}, never},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, 2, func(b *bench) {
				b.set(0, faults["paused"])
				time.AfterFunc(2*time.Second, func() { b.set(0, well) })
				c.request.Path = "it"
				began := time.Now()
				_, err := b.cell.do(b.t.Context(), nil, &c.request)
				want := min(c.after, 2*time.Second)
				if took := time.Since(began); err != nil || took < want || took > want+50*time.Millisecond {
					t.Errorf("it gave %v after %v", err, took)
				}
				b.mu.Lock()
				defer b.mu.Unlock()
				if copies := b.copies["it"]; (copies == 1) != (c.after == never) {
					t.Errorf("it was sent %d times", copies)
				}
			})
		})
	}
}

func TestARefusalOfARepeatedWriteIsUnknown(t *testing.T) {
	for _, code := range []meta.Code{meta.Overloaded, meta.NoMajority, meta.SessionEnded, meta.StaleRequest} {
		onBench(t, 2, func(b *bench) {
			b.set(0, faults["paused"])
			// The other gateway passes its trial, and then refuses.
			time.AfterFunc(soonestOverdue+sweepEvery/2, func() { b.set(1, manner{code: code}) })
			_, err := b.cell.do(b.t.Context(), nil, &meta.Request{Op: meta.OpMkdir, Path: "it", Session: 1, ID: 1})
			b.mu.Lock()
			defer b.mu.Unlock()
			if !errors.Is(err, meta.OutcomeUnknown) || errors.Is(err, code) || b.copies["it"] < 2 {
				t.Errorf("after %d copies, %v gave %v", b.copies["it"], code, err)
			}
		})
	}
}

func TestALateRefusalSettlesAWriteThatWasRepeated(t *testing.T) {
	for late, want := range map[meta.Code]meta.Code{meta.Overloaded: meta.Overloaded, meta.NoMajority: meta.Overloaded, meta.OutcomeUnknown: meta.OutcomeUnknown} {
		onBench(t, 2, func(b *bench) {
			b.set(0, manner{wait: 400 * time.Millisecond, code: late})
			// The other gateway passes its trial, and then refuses.
			time.AfterFunc(soonestOverdue+sweepEvery/2, func() { b.set(1, manner{code: meta.Overloaded}) })
			_, err := b.cell.do(b.t.Context(), nil, &meta.Request{Op: meta.OpMkdir, Path: "it", Session: 1, ID: 1})
			b.mu.Lock()
			defer b.mu.Unlock()
			if !errors.Is(err, want) || b.copies["it"] < 2 {
				t.Errorf("after %d copies, a late %v gave %v", b.copies["it"], late, err)
			}
		})
	}
}

func TestAUserOverHerPaceStaysWithHerGatewayUntilItFails(t *testing.T) {
	onBench(t, 2, func(b *bench) {
		b.set(0, manner{wait: 3 * time.Millisecond, cause: meta.OverPace})
		b.offer(1000, 100*time.Millisecond)
		b.set(0, manner{wait: 150 * time.Millisecond, cause: meta.OverPace})
		b.offer(1000, 3*time.Second)
		stayed := b.tally()
		if stayed.got[1] > stayed.trials {
			t.Errorf("she has moved: %+v", stayed)
		}
		b.set(0, faults["paused"])
		// Refusals earn no credit for a race, so hers may wait for lastingTrouble.
		b.offer(1000, lastingTrouble+latestOverdue)
		b.cell.mu.Lock()
		defer b.cell.mu.Unlock()
		if b.cell.link.gateway != 1 {
			t.Error("she has not left a paused gateway")
		}
	})
}

// Each gateway that hears of a user takes an equal share of her pace, however little she sends there.
func TestAUserOverHerPaceSendsNothingToOtherGateways(t *testing.T) {
	onBench(t, 2, func(b *bench) {
		b.set(0, manner{wait: 3 * time.Millisecond, cause: meta.OverPace})
		b.offer(1000, 100*time.Millisecond)
		b.set(0, manner{wait: 150 * time.Millisecond})
		b.offer(1000, pacedFor/2)
		if sum := b.tally(); sum.got[1] != 0 {
			t.Errorf("%+v", sum)
		}
	})
}

func TestAnOverloadMovesNobody(t *testing.T) {
	onBench(t, 2, func(b *bench) {
		b.set(0, manner{wait: 8 * time.Millisecond, code: meta.Overloaded})
		b.offer(1000, 2*time.Second)
		if sum := b.tally(); sum.got[1] != 0 {
			t.Errorf("%+v", sum)
		}
	})
}

func TestALongHoldIsAwaitedOnlyWhileItsGatewayIsWell(t *testing.T) {
	for name, fault := range map[string]manner{"paused": {paused: true}, "killed": {dead: true}, "cut off": {cutOff: true}} {
		onNewBench(t, 1, func(b *bench) {
			const faultAt = 3 * defaultPatience
			b.set(0, manner{wait: 2 * faultAt})
			time.AfterFunc(faultAt, func() { b.set(0, fault) })
			began := time.Now()
			_, err := b.cell.do(b.t.Context(), nil, &meta.Request{Op: meta.OpHold, Path: "f", Name: "h", Session: 1, ID: 1})
			if took := time.Since(began); !errors.Is(err, meta.OutcomeUnknown) || took < faultAt || took > faultAt+2*silentAfter {
				t.Errorf("%s: %v after %v", name, err, took)
			}
		})
	}
}
