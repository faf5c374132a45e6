package process

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/link"
	"ledgerline/internal/daemon/pki"
)

// diary is an actor that notes its events. It takes no lock, so the race
// detector sees any two that overlap.
type diary struct {
	events []string
	onTick func()
}

func (d *diary) note(event string) func() { return func() { d.events = append(d.events, event) } }

func (d *diary) Receive(*node.Peer, *wire.Message) {}
func (d *diary) Link(*node.Peer, bool)             {}
func (d *diary) Flush()                            { d.note("flush")() }
func (d *diary) Tick() {
	if d.onTick != nil {
		d.onTick()
	}
}

func lonelyNode(t *testing.T) (*loop, node.Env) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := authority.IssueNode(pki.Node{Cell: "cell-0", ID: "m1", Kind: string(node.Monitor), Incarnation: 1})
	if err != nil {
		t.Fatal(err)
	}
	mesh, err := link.Start(t.Context(), credentials, nil, nil, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	l := newLoop(mesh)
	return l, newEnv(l, 1, credentials.Key, nil)
}

var errEnough = errors.New("enough")

func TestABurstIsFlushedOnceAndNothingFollowsFailure(t *testing.T) {
	l, env := lonelyNode(t)
	d := new(diary)
	l.post(d.note("a"))
	l.post(d.note("b"))
	l.post(func() {
		l.post(d.note("c"))
		l.post(func() { env.Fail(errEnough) })
		l.post(d.note("too late"))
	})
	if err := l.run(d); err != errEnough || !slices.Equal(d.events, []string{"a", "b", "flush", "c"}) {
		t.Errorf("the node saw %q and ended with %v", d.events, err)
	}
}

func TestJobsRunInOrderUntilOneFails(t *testing.T) {
	l, env := lonelyNode(t)
	d, w, seen := new(diary), env.NewWorker("journal"), make(chan struct{})
	succeed := func() error { return nil }
	w.Do(succeed, d.note("first"))
	w.Do(succeed, nil)
	w.Do(succeed, d.note("third"))
	w.Do(succeed, func() { close(seen) })
	w.Do(func() error { <-seen; return node.ErrDamaged }, d.note("failed"))
	w.Do(func() error { panic("a job ran after one had failed") }, nil)
	err := l.run(d)
	done := slices.DeleteFunc(d.events, func(event string) bool { return event == "flush" })
	if !errors.Is(err, node.ErrDamaged) || !slices.Equal(done, []string{"first", "third"}) {
		t.Errorf("the node saw %q and ended with %v", done, err)
	}
}

func TestEndlessPostsDoNotStarveTicks(t *testing.T) {
	l, env := lonelyNode(t)
	go func() {
		for l.alive() {
			l.post(func() {})
		}
	}()
	ticks := 0
	l.run(&diary{onTick: func() {
		if ticks++; ticks == 20 {
			env.Fail(errEnough)
		}
	}})
}

func TestHealthFollowsTheLoop(t *testing.T) {
	l, env := lonelyNode(t)
	defer env.Fail(errEnough)
	health := func(patience time.Duration) int {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		answer := httptest.NewRecorder()
		newMux(l).ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodGet, "/healthz", nil))
		return answer.Code
	}
	if health(time.Minute) != http.StatusOK {
		t.Error("a node that is starting is unhealthy")
	}
	stuck := make(chan struct{})
	l.post(func() { stuck <- struct{}{}; <-stuck })
	go l.run(new(diary))
	if <-stuck; health(50*time.Millisecond) == http.StatusOK {
		t.Error("a stuck loop is healthy")
	}
	if close(stuck); health(time.Minute) != http.StatusOK {
		t.Error("a turning loop is unhealthy")
	}
}
