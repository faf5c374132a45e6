package s3model

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	testMinPart = 8
	patience    = 5 * time.Minute
)

var testWorld = NewWorld("", testMinPart)

type killed struct{}

// simulation runs clients against a toy in an order that a seed decides, and kills some of their calls.
type simulation struct {
	toy    *toy
	rand   *rand.Rand
	yields []func(struct{}) bool
}

func (s *simulation) Now() Span { return Span{s.toy.now - 20, s.toy.now + 20} }

func (s *simulation) Do(_ context.Context, client int, op Op) (a Answer) {
	defer func() {
		switch r := recover(); r.(type) {
		case nil:
		case killed:
			a = Answer{Code: Unknown}
		default:
			panic(r)
		}
	}()
	return s.toy.do(op, func() {
		s.yields[client](struct{}{})
		if s.rand.IntN(250) == 0 {
			panic(killed{})
		}
	})
}

func simulate(seed uint64, b bug) []Call {
	const clients, callsEach = 3, 25
	s := &simulation{toy: newToy(testWorld, b), rand: rand.New(rand.NewPCG(seed, 1)), yields: make([]func(struct{}) bool, clients)}
	r := recorder{driver: s, generator: NewGenerator(seed, "", testMinPart)}
	var running []func() (struct{}, bool)
	for client := range clients {
		resume, stop := iter.Pull(func(yield func(struct{}) bool) {
			s.yields[client] = yield
			r.client(context.Background(), client, callsEach)
		})
		defer stop()
		running = append(running, resume)
	}
	for i := 0; len(running) > 0; {
		// A client runs in bursts, so that whole calls fit between two steps of another.
		if i >= len(running) || s.rand.IntN(4) == 0 {
			i = s.rand.IntN(len(running))
		}
		s.toy.now += Time(s.rand.IntN(100))
		if s.rand.IntN(600) == 0 {
			s.toy.now += Day
		}
		_, more := running[i]()
		if !more {
			running = slices.Delete(running, i, i+1)
		}
	}
	return r.history
}

func show(history []Call) string {
	var b strings.Builder
	for _, call := range history {
		fmt.Fprintln(&b, call, call.Wall)
	}
	return b.String()
}

func TestHistoriesOfACorrectServiceAreAccepted(t *testing.T) {
	t.Parallel()
	unknown := 0
	for seed := range uint64(400) {
		history := simulate(seed, "")
		if err := Check(testWorld, history, patience); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, show(history))
		}
		for _, call := range history {
			if call.Answer.Code == Unknown {
				unknown++
			}
		}
	}
	if unknown < 100 {
		t.Errorf("only %d calls were killed", unknown)
	}
}

func TestEveryPlantedBugIsCaught(t *testing.T) {
	t.Parallel()
	for _, b := range bugs {
		t.Run(string(b), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2000) {
				err := Check(testWorld, simulate(seed, b), patience)
				if !errors.Is(err, ErrWrong) {
					continue
				}
				t.Logf("seed %d: %v", seed, err)
				if err := Check(testWorld, simulate(seed, ""), patience); err != nil {
					t.Fatalf("the seed fails without the bug too: %v", err)
				}
				return
			}
			t.Error("no history showed it")
		})
	}
}

// threaded lets real goroutines into a toy, one step at a time.
type threaded struct {
	mu  sync.Mutex
	toy *toy
}

func (d *threaded) Now() Span {
	d.mu.Lock()
	defer d.mu.Unlock()
	return At(d.toy.now)
}

func (d *threaded) Do(_ context.Context, _ int, op Op) Answer {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.toy.do(op, func() {
		d.toy.now += 50
		d.mu.Unlock()
		runtime.Gosched()
		d.mu.Lock()
	})
}

func TestRunRecordsConcurrentClients(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		history := Run(t.Context(), &threaded{toy: newToy(testWorld, "")}, NewGenerator(seed, "", testMinPart), 3, 20)
		if len(history) != 60 {
			t.Fatalf("seed %d: %d calls were recorded, not 60", seed, len(history))
		}
		if err := Check(testWorld, history, patience); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, show(history))
		}
	}
}

func TestASeedRepeatsItsHistory(t *testing.T) {
	first := show(simulate(7, ""))
	if first != show(simulate(7, "")) || first == show(simulate(8, "")) {
		t.Error("the history does not follow from the seed")
	}
}
