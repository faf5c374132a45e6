package gateway_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

var greedyUser = meta.Caller{Name: "mallory", User: meta.User{UID: 1001, GID: 1001}}

func TestAUserCannotRetainAFileForCenturies(t *testing.T) {
	ctx := t.Context()
	cell := gatewaytest.Start(t, 1)
	mallory := sessionOf(t, cell, greedyUser)
	must(mallory.Create(ctx, "/deeds", 0o644, client.Content{}))
	must(mallory.Mkdir(ctx, "/more", 0o755))
	for _, request := range []meta.Request{
		{Op: meta.OpRetain, Path: "deeds", RetainMode: meta.Compliance, Until: math.MaxInt64},
		{Op: meta.OpRetain, Path: "more", RetainMode: meta.Compliance, Until: time.Now().AddDate(100, 0, 0).UnixNano()},
	} {
		_, err := mallory.Do(ctx, &request)
		if !errors.Is(err, meta.NotPermitted) {
			t.Errorf("retaining %s: %v", request.Path, err)
		}
	}
	err := sessionOf(t, cell, gatewaytest.Admin).Unlink(ctx, "/deeds")
	if err != nil {
		t.Errorf("an operator cannot remove it: %v", err)
	}
}

func TestAUsersEventsPushOutOnlyThatFeedsOwn(t *testing.T) {
	ctx := t.Context()
	cell := gatewaytest.Start(t, 1)
	mallory, admin := sessionOf(t, cell, greedyUser), sessionOf(t, cell, gatewaytest.Admin)
	watch := func(s *client.Session, dir string) *meta.Request {
		must(s.Mkdir(ctx, "/"+dir, 0o700))
		cursor := must(s.Do(ctx, &meta.Request{Op: meta.OpWatch, Path: dir})).Cursor
		must(s.Create(ctx, "/"+dir+"/f", 0o600, client.Content{}))
		return &meta.Request{Op: meta.OpChanges, Path: dir, Cursor: cursor}
	}
	audited, quiet, busy := watch(admin, "audited"), watch(mallory, "quiet"), watch(mallory, "busy")
	var touching errgroup.Group
	touching.SetLimit(128)
	for range meta.OwnerEvents {
		touching.Go(func() error {
			_, err := mallory.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: "busy/f", Set: meta.SetMtimeNow})
			return err
		})
	}
	must(0, touching.Wait())

	_, err := mallory.Do(ctx, busy)
	if !errors.Is(err, meta.CursorExpired) {
		t.Errorf("a feed kept more than %d events: %v", meta.OwnerEvents, err)
	}
	for s, changes := range map[*client.Session]*meta.Request{admin: audited, mallory: quiet} {
		// A read that had to pass over the other feed's events would stop among them, and say that there are more.
		page := must(s.Do(ctx, changes))
		if len(page.Events) != 1 || page.More {
			t.Errorf("the feed of %s has %d events, and more: %v", changes.Path, len(page.Events), page.More)
		}
	}
}

func TestAnOperatorCanEndTheLeasesAndLocksOfAReader(t *testing.T) {
	ctx := t.Context()
	cell := gatewaytest.Start(t, 1)
	ada, mallory := sessionOf(t, cell, gatewaytest.User), sessionOf(t, cell, greedyUser)
	must(ada.Create(ctx, "/ledger", 0o644, client.Content{}))
	must(mallory.Acquire(ctx, "/ledger", meta.Shared, time.Hour))
	must(must(mallory.Open(ctx, "/ledger", meta.Read)).Lock(ctx, meta.Flock, meta.Range{}, meta.Shared, time.Hour))
	handle := must(ada.Open(ctx, "/ledger", meta.Read|meta.Write))
	admin := must(client.Dial(ctx, must(client.LoadConfig(cell.Config(gatewaytest.Admin))), client.Options{Patience: time.Minute}))
	defer admin.Close()

	// Without the flag no lease ends before its holder has stopped relying on it.
	for _, c := range []struct {
		flags meta.Flags
		want  error
	}{{0, meta.Conflict}, {meta.Override, nil}} {
		must(0, admin.EndSessions(ctx, greedyUser.Name, c.flags))
		_, leaseErr := ada.Acquire(ctx, "/ledger", meta.Exclusive, time.Minute)
		_, lockErr := handle.Lock(ctx, meta.Flock, meta.Range{}, meta.Exclusive, time.Minute)
		if !errors.Is(leaseErr, c.want) || !errors.Is(lockErr, c.want) {
			t.Errorf("with the flags %v, the owner's lease got %v and her lock %v; want %v", c.flags, leaseErr, lockErr, c.want)
		}
	}
}
