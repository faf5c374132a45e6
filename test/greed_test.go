package test

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/lab/drill"
	"ledgerline/meta"
)

// takeUntilRefused repeats a request until it is answered NO_SPACE, and fails the test if more than the share is granted.
func (r *rig) takeUntilRefused(what string, share int64, take func() error) {
	r.Helper()
	var granted atomic.Int64
	var taking errgroup.Group
	for range 64 {
		taking.Go(func() error {
			for granted.Load() <= share {
				err := take()
				switch {
				case err == nil:
					granted.Add(1)
				case errors.Is(err, meta.NoSpace):
					return nil
				case errors.Is(err, meta.Overloaded), errors.Is(err, meta.NoMajority), errors.Is(err, meta.OutcomeUnknown):
					time.Sleep(10 * time.Millisecond)
				default:
					return err
				}
			}
			return nil
		})
	}
	r.must(taking.Wait())
	if granted.Load() > share {
		r.Fatalf("one user was given more than %d %s", share, what)
	}
}

func TestAUserWhoTakesAllSheCanLeavesOthersTheirSessionsAndBackups(t *testing.T) {
	r := start(t, setup{up: noStandbys.up, load: drill.Load{OpsPerS: 100}})
	ctx := r.patiently()
	config, _ := r.issue("mallory", "1h")
	mallory := r.dial(config)
	hoard, err := mallory.OpenSession(ctx, time.Hour)
	r.must(err)
	open := meta.Request{Op: meta.OpOpen, Access: meta.Read, LeaseMode: meta.Shared, TTL: meta.MaxTTLMillis}
	r.takeUntilRefused("handles", meta.ShareHandles, func() error {
		_, err := hoard.Do(ctx, new(open))
		return err
	})
	openSession := func() error {
		_, err := mallory.Do(ctx, &meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis})
		return err
	}
	r.takeUntilRefused("sessions", meta.ShareSessions, openSession)

	config, _ = r.issue("ada", "1h")
	ada, err := r.dial(config).OpenSession(r.patiently(), time.Minute)
	r.must(err)
	_, err = ada.Do(r.patiently(), &open)
	r.must(err)
	r.mustCommand("export", filepath.Join(t.TempDir(), "backup"))

	// All of it ends at once, and the cell serves while the purge deletes it.
	r.mustCommand("revoke", "--override", "mallory")
	r.serve()
	r.expectEjectedOnly()
}
