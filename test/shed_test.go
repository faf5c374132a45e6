package test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/drill"
	"ledgerline/meta"
)

// slowWrite gives a cell a capacity of a thousand writes a second, on any machine and whatever its rating.
const slowWrite = time.Millisecond

func (r *rig) slowEveryVariant() {
	holders := r.actives()
	for _, variant := range r.Status().Variants() {
		slowness := r.inject(cell.InEveryCopy(fault.SlowWrites, variant).By(slowWrite).Lasting(untilHealed))
		if !hasVariant(holders, variant) {
			r.excuse("a variant without a seat executes nothing", slowness)
		}
	}
}

// user connects a client under a name of its own to one gateway.
func (r *rig) user(name string, gateway int) *client.Client {
	config, _ := r.issue(name, "1h")
	connection, err := client.Dial(r.patiently(), config, client.Options{Gateway: gateway})
	r.must(err)
	r.Cleanup(connection.Close)
	return connection
}

// administrator connects a client under a name of its own to the first gateway. Its floods reach the leader, which a user's do not.
func (r *rig) administrator(name string) *client.Client {
	dir := r.inCell("clients", name)
	r.ledgerline("cert", "issue", name, "--dir", r.inCell(), "--out", dir, "--admin")
	config, err := client.LoadConfig(filepath.Join(dir, "client.toml"))
	r.must(err)
	return r.dial(config)
}

// offer sends writes at a steady pace for some time, without waiting for answers, and then waits for them.
func (r *rig) offer(connection *client.Client, name string, perSecond float64, duration time.Duration) *tally {
	sum := new(tally)
	var outstanding sync.WaitGroup
	began := time.Now()
	for sent := 0; time.Since(began) < duration; time.Sleep(time.Millisecond) {
		for ; float64(sent) < perSecond*time.Since(began).Seconds(); sent++ {
			outstanding.Add(1)
			request := &meta.Request{Op: meta.OpCreate, Path: "offered/" + name + strconv.Itoa(sent)}
			connection.Go(request, func(_ *meta.Reply, err error) {
				defer outstanding.Done()
				r.count(sum, err)
			})
		}
	}
	outstanding.Wait()
	r.Logf("of the writes of %s, %d were done, %d refused and %d unknown", name, sum.done, sum.refused, sum.unknown)
	return sum
}

func (r *rig) count(sum *tally, err error) {
	sum.Lock()
	defer sum.Unlock()
	switch {
	case err == nil:
		sum.done++
	case errors.Is(err, meta.Overloaded), errors.Is(err, meta.NoMajority):
		sum.refused++
	case errors.Is(err, meta.OutcomeUnknown):
		sum.unknown++
	default:
		r.Errorf("a write ended in %v", err)
	}
}

// The cell can do a small part of its rating. One name asks for three times that, and two ask for little.
func TestTheHeaviestNameIsRefusedFirst(t *testing.T) {
	r := start(t, setup{load: drill.Load{OpsPerS: 100}})
	r.do(meta.Request{Op: meta.OpMkdir, Path: "offered", Mode: 0o777})
	heavy := r.administrator("heavy")
	light := map[string]*client.Client{"beside": r.user("beside", 0), "elsewhere": r.user("elsewhere", 1)}
	r.slowEveryVariant()
	duration := form(6*time.Second, time.Minute)

	var lights sync.WaitGroup
	for name, connection := range light {
		lights.Go(func() {
			sum := r.offer(connection, name, 40, duration)
			// The short form leaves a little for the stalls of a busy machine.
			if missed := sum.refused + sum.unknown; missed > form(sum.done/20, 0) {
				t.Errorf("%s asked for little, and missed %d answers", name, missed)
			}
		})
	}
	sum := r.offer(heavy, "heavy", 3000, duration)
	lights.Wait()
	if sum.refused == 0 || sum.done == 0 {
		t.Error("the heavy name should get what the others leave, and no more")
	}
	r.serve()
	r.finish()
}

// starve confines every node of the cell to one core, until the function that it returns is called.
func (r *rig) starve() (feed func()) {
	incident := r.inject(cell.Of(cell.Starve, cell.EveryMachine))
	return func() { r.heal(incident) }
}

// expectFullPoolDuring looks at every status while some work goes on.
func (r *rig) expectFullPoolDuring(work func()) {
	before := r.awaitWhole()
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	seen := map[string]bool{}
	complain := func(format string, args ...any) {
		text := fmt.Sprintf(format, args...)
		if !seen[text] {
			r.Errorf("%s, at %s", text, time.Now().Format(time.TimeOnly))
		}
		seen[text] = true
	}
	for {
		select {
		case <-done:
			return
		case <-time.After(10 * time.Millisecond):
		}
		s := r.Status()
		if seats := len(s.With("active")); seats < 3 {
			complain("%d seats were held", seats)
		}
		for _, old := range executorsOf(before) {
			now := s.Node(old.ID)
			if !isCurrent(now) || now.Incarnation != old.Incarnation {
				complain("%s was %s, in incarnation %d", old.ID, now.Role, now.Incarnation)
			}
		}
	}
}

// No seat is ever empty, nobody is rebuilt, and the pool stays full.
func TestACellThatCannotKeepUpStaysWhole(t *testing.T) {
	t.Parallel()
	duration := form(8*time.Second, 10*time.Minute)
	for name, strain := range map[string]func(*rig) (writesPerSecond float64, end func()){
		"twice_the_load": func(r *rig) (float64, func()) {
			r.slowEveryVariant()
			return 2 * float64(time.Second/slowWrite), func() {}
		},
		// One holder is half as fast as the others, and the variant in reserve is faster than any.
		"unequal_seats": func(r *rig) (float64, func()) {
			const write = slowWrite / 5
			for i, holder := range r.actives() {
				r.inject(cell.InEveryCopy(fault.SlowWrites, holder.Variant).By(write * time.Duration(max(i, 1))).Lasting(untilHealed))
			}
			return 2 * float64(time.Second/write), func() {}
		},
		"starved": func(r *rig) (float64, func()) { return starvedLoad, r.starve() },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, setup{load: drill.Load{OpsPerS: 200, Sessions: 20}})
			r.do(meta.Request{Op: meta.OpMkdir, Path: "offered", Mode: 0o777})
			connection := r.administrator("heavy")
			writesPerSecond, end := strain(r)
			r.expectFullPoolDuring(func() {
				sum := r.offer(connection, "heavy", writesPerSecond, duration)
				if sum.refused == 0 || sum.done == 0 {
					t.Error("want some writes done, and some refused")
				}
			})
			end()
			r.serve()
			r.finish()
			r.expectEjectedOnly()
		})
	}
}

// starvedLoad is more writes a second than fifteen processes can do on one core.
const starvedLoad = 30_000
