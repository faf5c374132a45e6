package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/backup"
	"ledgerline/meta"
)

// quotaRig runs the commands' code as an operator, on the reference model.
type quotaRig struct {
	*invocation
	t *testing.T
}

func newQuotaRig(t *testing.T) *quotaRig {
	c, s := openSessionWith(t, gatewaytest.Start(t, 1).Config(gatewaytest.Admin))
	return &quotaRig{&invocation{Client: c, ctx: t.Context(), session: s, out: newPrinter(io.Discard, false)}, t}
}

func (r *quotaRig) write(request meta.Request) uint64 {
	request.Mode = 0o755
	return must(r.session.Do(r.ctx, &request)).Attr.Inode
}

func (r *quotaRig) limit(path string) {
	err := r.setQuota(path, func(limits *meta.Usage) { limits.ByteLimit = 1000 })
	if err != nil {
		r.t.Fatal(err)
	}
}

// expectRoom demands that so many bytes fit in a directory, and no more.
func (r *quotaRig) expectRoom(dir string, bytes uint64) {
	r.t.Helper()
	_, err := r.session.Do(r.ctx, &meta.Request{Op: meta.OpCreate, Path: dir + "/probe", Size: bytes + 1})
	if !errors.Is(err, meta.NoSpace) {
		r.t.Fatalf("a file of %d bytes: %v", bytes+1, err)
	}
	r.write(meta.Request{Op: meta.OpCreate, Path: dir + "/probe", Size: bytes})
	r.write(meta.Request{Op: meta.OpUnlink, Path: dir + "/probe"})
}

func (r *quotaRig) expectRecounted(path string, room uint64) {
	r.t.Helper()
	err := r.recount(path)
	if err != nil {
		r.t.Fatal(err)
	}
	r.expectRoom(path, room)
}

func TestAQuotaOnTheRootCountsItAfreshIfItLostCount(t *testing.T) {
	r := newQuotaRig(t)
	r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.limit("/v")
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/f", Size: 500})
	r.write(meta.Request{Op: meta.OpCreate, Path: "small", Size: 10})
	r.write(meta.Request{Op: meta.OpCreate, Path: "huge", Size: math.MaxInt64})
	r.limit("/")
	r.write(meta.Request{Op: meta.OpUnlink, Path: "huge"})
	r.expectRoom("/", 0)
	r.limit("/")
	r.expectRoom("/", 990)
}

func TestAVolumeIsFullWhileAFileHasALinkOutsideIt(t *testing.T) {
	r := newQuotaRig(t)
	r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/inside", Size: 10})
	r.write(meta.Request{Op: meta.OpLink, Path: "v/inside", ToPath: "v/second"})
	r.write(meta.Request{Op: meta.OpLink, Path: "v/inside", ToPath: "outside"})
	r.limit("/v")
	r.write(meta.Request{Op: meta.OpSetAttr, Path: "outside", Set: meta.SetSize, Size: 1 << 50})
	r.write(meta.Request{Op: meta.OpSetAttr, Path: "v/inside", Set: meta.SetSize, Size: 20})
	r.expectRoom("/v", 0)
	r.write(meta.Request{Op: meta.OpUnlink, Path: "outside"})
	r.expectRecounted("/v", 980)
}

func TestAVolumeIsFullWhileAPartOfItIsTooDeepToCount(t *testing.T) {
	r := newQuotaRig(t)
	volume := r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/sparse", Size: 1 << 50})
	chain := func(name string) (at uint64) {
		at = volume
		for range meta.MaxSteps * 2 / 3 {
			at = r.write(meta.Request{Op: meta.OpMkdir, At: at, Path: name})
		}
		return at
	}
	chain("a")
	bottom := chain("b")
	r.write(meta.Request{Op: meta.OpRename, Path: "v/a", ToAt: bottom, ToPath: "a"})
	r.limit("/v")
	r.write(meta.Request{Op: meta.OpUnlink, Path: "v/sparse"})
	r.expectRoom("/v", 0)
	r.write(meta.Request{Op: meta.OpRename, At: bottom, Path: "a", ToPath: "v/a"})
	r.expectRecounted("/v", 1000)
}

func TestWhatChangesBehindACountIsCounted(t *testing.T) {
	for name, c := range map[string]struct {
		changes      []meta.Request
		files, bytes int64
	}{
		"a file moves":         {[]meta.Request{{Op: meta.OpRename, Path: "/v/z/d/large", ToPath: "/v/large"}}, 5, 1010},
		"a directory moves":    {[]meta.Request{{Op: meta.OpRename, Path: "/v/z/d", ToPath: "/v/a/d"}}, 5, 1010},
		"a counted file moves": {[]meta.Request{{Op: meta.OpRename, Path: "/v/a/small", ToPath: "/v/z/small"}}, 5, 1010},
		"a counted tree moves": {[]meta.Request{{Op: meta.OpRename, Path: "/v/a", ToPath: "/v/z/a"}}, 5, 1010},
		"a file grows":         {[]meta.Request{{Op: meta.OpSetAttr, Path: "/v/a/small", Set: meta.SetSize, Size: 30}}, 5, 1030},
		"a file goes":          {[]meta.Request{{Op: meta.OpUnlink, Path: "/v/a/small"}}, 4, 1000},
		"a file gains a link":  {[]meta.Request{{Op: meta.OpLink, Path: "/v/a/small", ToPath: "/v/z/link"}}, 6, 1010},
		"a file gains a link in a new directory": {[]meta.Request{
			{Op: meta.OpMkdir, Path: "/v/new", Mode: 0o755},
			{Op: meta.OpLink, Path: "/v/a/small", ToPath: "/v/new/link"},
		}, 7, 1010},
		"a file gains a link and goes": {[]meta.Request{
			{Op: meta.OpLink, Path: "/v/a/small", ToPath: "/v/a/link"},
			{Op: meta.OpUnlink, Path: "/v/a/small"},
			{Op: meta.OpUnlink, Path: "/v/a/link"},
		}, 4, 1000},
		"a file gains a link and loses it": {[]meta.Request{
			{Op: meta.OpLink, Path: "/v/a/small", ToPath: "/v/z/link"},
			{Op: meta.OpUnlink, Path: "/v/a/small"},
		}, 5, 1010},
		"two entries are exchanged": {[]meta.Request{{Op: meta.OpRename, Path: "/v/a/small", ToPath: "/v/z/d", Flags: meta.Exchange}}, 5, 1010},
	} {
		t.Run(name, func(t *testing.T) {
			cell, reader, s := startWithSession(t)
			listInOrder(t)
			ctx := t.Context()
			must(s.MkdirAll(ctx, "/v/a", 0o755))
			must(s.MkdirAll(ctx, "/v/z/d", 0o755))
			last := must(reader.Stat(ctx, "/v/z"))
			must(s.Create(ctx, "/v/a/small", 0o644, client.Content{Size: 10}))
			must(s.Create(ctx, "/v/z/d/large", 0o644, client.Content{Size: 1000}))
			change := sync.OnceFunc(func() {
				for _, request := range c.changes {
					cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: request})
				}
			})
			cell.BeforeEach(func(call *meta.Call) {
				if call.Op == meta.OpList && call.At == last.Inode {
					change()
				}
			})
			err := runLine(t, io.Discard, "quota set /v --bytes 1M")
			usage := must(s.Do(ctx, &meta.Request{Op: meta.OpUsage, Path: "/v"})).Usage
			if err != nil || usage.Files != c.files || usage.Bytes != c.bytes {
				t.Errorf("got %+v, %v; want %d files and %d bytes", usage, err, c.files, c.bytes)
			}
			if must(reader.Stat(ctx, "/v")).Watched {
				t.Error("the count left its feed behind")
			}
		})
	}
}

// outrun has a file made in a directory before each read of a feed.
func outrun(cell *gatewaytest.Cell, dir string) {
	cell.BeforeEach(func(call *meta.Call) {
		if call.Op == meta.OpWatch || call.Op == meta.OpChanges {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpCreate, Path: dir + "/" + rand.Text()}})
		}
	})
}

func TestAWalkThatWritersOutrunLeavesTheFiguresAndAnothersFeed(t *testing.T) {
	cell, c, s := startWithSession(t)
	r := &quotaRig{&invocation{Client: c, ctx: t.Context(), session: s}, t}
	volume := r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.limit("/v")
	r.write(meta.Request{Op: meta.OpSetUsage, Path: "v", Size: 7})
	watcher := must(c.Watch(r.ctx, "/v", 0))
	outrun(cell, "/v")
	err := r.recount("/v")
	usage := must(r.usageOf(volume))
	if !errors.Is(err, errChanging) || uint64(usage.Files) != must(c.Stat(r.ctx, "/v")).Size || usage.Bytes != 7 {
		t.Errorf("got %+v, %v", usage, err)
	}
	_, err = watcher.Next(r.ctx)
	if err != nil {
		t.Errorf("the count ended another's feed: %v", err)
	}
}

func TestTheRootIsCountedBesideAVolumeThatNeverRests(t *testing.T) {
	cell, c, s := startWithSession(t)
	r := &quotaRig{&invocation{Client: c, ctx: t.Context(), session: s}, t}
	r.write(meta.Request{Op: meta.OpMkdir, Path: "busy"})
	r.limit("/busy")
	r.limit("/")
	r.write(meta.Request{Op: meta.OpSetUsage, Size: 7})
	var made atomic.Int64
	cell.BeforeEach(func(call *meta.Call) {
		for i := 0; call.Op == meta.OpChanges && i <= meta.MaxList && made.Add(1) < 20*meta.MaxList; i++ {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpSetAttr, Path: "/busy/f", Set: meta.SetMtimeNow}})
		}
	})
	r.write(meta.Request{Op: meta.OpCreate, Path: "busy/f"})
	must(c.Watch(r.ctx, "/", 0))
	r.expectRecounted("/", 1000)
	if made.Load() >= 20*meta.MaxList {
		t.Error("the count waited for the other volume to rest")
	}
}

func TestACountDoesNotWaitForAnothersJob(t *testing.T) {
	cell, c, s := startWithSession(t)
	ctx, giveUp := context.WithCancel(t.Context())
	r := &quotaRig{&invocation{Client: c, ctx: ctx, session: s}, t}
	r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/f", Size: 600})
	r.write(meta.Request{Op: meta.OpCreate, Path: "wide"})
	for i := range meta.MaxSpread + 1 {
		cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpLink, Path: "wide", ToPath: fmt.Sprint(i)}})
	}
	var reads atomic.Int64
	cell.BeforeEach(func(call *meta.Call) {
		cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpSetAttr, Flags: meta.Heavy, Path: "wide", Set: meta.SetMtimeNow}})
		if call.Op == meta.OpChanges && reads.Add(1) > 20 {
			giveUp()
		}
	})
	r.limit("/v")
	r.expectRoom("/v", 400)
}

// surveyBesideAWriter stands in for copies of a cell whose volume holds 600 bytes beside its new files, which never stop coming.
func (r *quotaRig) surveyBesideAWriter(cell *gatewaytest.Cell, volume uint64, straddled bool) error {
	var sizes atomic.Uint64
	cell.BeforeEach(func(call *meta.Call) {
		if call.Op == meta.OpSetUsage {
			sizes.Add(1)
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpCreate, Path: "/v/" + rand.Text(), Size: 1}})
		}
	})
	return r.correctAccounts(volume, func() ([]backup.Account, error) {
		counted := backup.Account{Usage: must(r.usageOf(volume)), TrueFiles: 1 + sizes.Load(), TrueBytes: 600 + sizes.Load(), Straddled: straddled}
		return []backup.Account{{}, counted}, nil
	})
}

func TestASurveysCorrectionKeepsTheWritesBesideIt(t *testing.T) {
	for _, bytes := range []uint64{7, meta.Uncounted} {
		cell, c, s := startWithSession(t)
		r := &quotaRig{&invocation{Client: c, ctx: t.Context(), session: s}, t}
		volume := r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
		r.write(meta.Request{Op: meta.OpSetQuota, Path: "v"})
		r.write(meta.Request{Op: meta.OpSetUsage, Path: "v", Size: bytes})
		must(0, r.surveyBesideAWriter(cell, volume, false))
		if usage := must(r.usageOf(volume)); usage.Bytes != 599+usage.Files || uint64(usage.Files) != 1+must(c.Stat(r.ctx, "/v")).Size {
			t.Errorf("from %d bytes: %+v", bytes, usage)
		}
	}
}

func TestAVolumeIsFullIfOnlyASurveyFindsItsLinkOutside(t *testing.T) {
	cell, c, s := startWithSession(t)
	r := &quotaRig{&invocation{Client: c, ctx: t.Context(), session: s}, t}
	volume := r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.limit("/v")
	if err := r.surveyBesideAWriter(cell, volume, true); !errors.Is(err, errUncounted) {
		t.Errorf("the survey gave %v", err)
	}
	r.expectRoom("/v", 0)
}

func TestAQuotaWhoseFirstCountBrokeOffIsCountedWhenItIsSetAgain(t *testing.T) {
	cell, c, s := startWithSession(t)
	ctx, interrupt := context.WithCancel(t.Context())
	r := &quotaRig{&invocation{Client: c, ctx: ctx, session: s, out: newPrinter(io.Discard, false)}, t}
	r.write(meta.Request{Op: meta.OpMkdir, Path: "v"})
	r.write(meta.Request{Op: meta.OpCreate, Path: "v/f", Size: 600})
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpWatch }) {
			interrupt()
		}
		return gatewaytest.Answered
	})
	err := r.setQuota("/v", func(limits *meta.Usage) { limits.FileLimit = 50 })
	if err == nil {
		t.Fatal("the count did not break off")
	}
	r.ctx = t.Context()
	r.limit("/v")
	r.expectRoom("/v", 400)
	if usage := must(c.Do(r.ctx, &meta.Request{Op: meta.OpUsage, Path: "v"})).Usage; usage.FileLimit != 50 {
		t.Errorf("the limit is %d files", usage.FileLimit)
	}
}

func TestALoneLimitOfFilesBindsThoughItsFirstCountBrokeOff(t *testing.T) {
	expectFileLimitAfterBrokenCount(t, 0)
}

func TestALimitOfFilesBesideOneOfBytesBindsThoughItsFirstCountBrokeOff(t *testing.T) {
	expectFileLimitAfterBrokenCount(t, 1000)
}

func expectFileLimitAfterBrokenCount(t *testing.T, byteLimit uint64) {
	cell, c, s := startWithSession(t)
	ctx, interrupt := context.WithCancel(t.Context())
	in := &invocation{Client: c, ctx: ctx, session: s}
	must(s.MkdirAll(ctx, "/v/old", 0o755))
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpWatch }) {
			interrupt()
		}
		return gatewaytest.Answered
	})
	limit := func(limits *meta.Usage) { limits.FileLimit, limits.ByteLimit = 1, byteLimit }
	if in.setQuota("/v", limit) == nil {
		t.Fatal("the count did not break off")
	}
	in.ctx = t.Context()
	if _, err := s.MkdirAll(in.ctx, "/v/first/second", 0o755); !errors.Is(err, meta.NoSpace) {
		t.Errorf("a second entry gave %v", err)
	}
	must(0, in.setQuota("/v", limit))
	if u := must(c.Do(in.ctx, &meta.Request{Op: meta.OpUsage, Path: "v"})).Usage; u.Files != 2 || u.FileLimit != 1 || u.ByteLimit != byteLimit {
		t.Errorf("once it was set again: %+v", u)
	}
}

func TestACountEndsNoFeedThatAnotherAskedForMeanwhile(t *testing.T) {
	cell, c, s := startWithSession(t)
	must(s.MkdirAll(t.Context(), "/v/old", 0o755))
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpSetUsage }) {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpWatch, Path: "v"}})
		}
		return gatewaytest.Answered
	})
	must(0, runLine(t, io.Discard, "quota set /v --bytes 1M"))
	if !must(c.Stat(t.Context(), "/v")).Watched {
		t.Error("the count ended the feed")
	}
}

func TestARefusedCountLeavesTheOwnersFeed(t *testing.T) {
	cell, _, s := startWithSession(t)
	ctx := t.Context()
	must(s.Mkdir(ctx, "/v", 0o755))
	must(0, s.SetQuota(ctx, "/v", 10, 0))
	must(s.Chown(ctx, "/v", 1000, 1000))
	owner, session := openSessionWith(t, cell.Config(meta.Caller{Name: "owner", Admin: true, User: meta.User{UID: 1000, GID: 1000}}))
	cursor := must(owner.Watch(ctx, "/v", 0)).Cursor()
	must(s.Mkdir(ctx, "/v/unread", 0o755))
	in := &invocation{Client: owner, ctx: ctx, session: session, out: newPrinter(io.Discard, false)}
	if err := in.recount("/v"); !errors.Is(err, meta.NotPermitted) {
		t.Fatalf("the count gave %v", err)
	}
	if _, err := owner.Do(ctx, &meta.Request{Op: meta.OpChanges, Path: "/v", Cursor: cursor}); err != nil {
		t.Errorf("the feed says %v", err)
	}
}
