package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// cacheTrial sends random requests about a small tree, one at a time.
type cacheTrial struct {
	*rand.Rand
	// top is where paths begin.
	top meta.Request
	// seen has a request for each inode that a reply has shown, by its number.
	seen []meta.Request
}

func oneOf[T any](r *cacheTrial, choices ...T) T { return choices[r.IntN(len(choices))] }

func (r *cacheTrial) place() meta.Request {
	name := func() string {
		if r.IntN(30) == 0 {
			return oneOf(r, "b/", ".", "a/..")
		}
		return oneOf(r, "a", "b", "c")
	}
	if len(r.seen) == 0 || r.IntN(2) == 0 {
		return meta.Request{At: r.top.At, Path: r.top.Path + "/" + strings.Join([]string{name(), name(), name()}[:oneOf(r, 1, 1, 2, 2, 3)], "/")}
	}
	request := oneOf(r, r.seen[max(len(r.seen)-20, 0):]...)
	request.Path = oneOf(r, "", name())
	return request
}

func (r *cacheTrial) write() meta.Request {
	request, to := r.place(), r.place()
	request.Op = oneOf(r, meta.OpCreate, meta.OpCreate, meta.OpMkdir, meta.OpMkdir, meta.OpSymlink, meta.OpLink, meta.OpUnlink, meta.OpUnlink,
		meta.OpRmdir, meta.OpRename, meta.OpSetAttr, meta.OpSetAttr, meta.OpSetXattr, meta.OpRemoveXattr)
	request.ToAt, request.ToPath = to.At, to.Path
	request.Set, request.Mode = meta.SetMode, oneOf(r, 0o777, 0o777, 0o707, 0o776, 0o773, oneOf[uint32](r, 0o333, 0o666))
	request.Name, request.Value = "x", "a"
	return request
}

// describe leaves out what Names need not show.
func describe(reply *meta.Reply, err error) string {
	if err != nil {
		return err.Error()
	}
	text := fmt.Sprint(reply.Attr, reply.Value, reply.Names, reply.More)
	for name, attr := range reply.Page.All() {
		text += fmt.Sprintln(name, attr.Inode, attr.Type)
	}
	return text
}

func TestACacheAnswersAsTheCellDoes(t *testing.T) {
	for i, caller := range []meta.Caller{gatewaytest.Admin, gatewaytest.User, gatewaytest.Admin, gatewaytest.User} {
		t.Run(fmt.Sprint(caller.Name, " with ", 1+i/2, " cells"), func(t *testing.T) {
			t.Parallel()
			cell := gatewaytest.Start(t, 1)
			if i >= 2 {
				cell.Grow(1)
			}
			ctx, holder, other := t.Context(), join(t, cell, caller, ample), join(t, cell, gatewaytest.Admin, ample)
			cache, r := holder.client.Cache(), &cacheTrial{Rand: rand.New(rand.NewPCG(uint64(i), 0))}
			for step := 0; step < 400 || cache.Counts().Hits < 100; step++ {
				// Nothing is cached for a second where a lease has been recalled, so the requests move on.
				if step%40 == 0 {
					r.top = meta.Request{Path: fmt.Sprint(step)}
					top := must(cache.Write(ctx, holder.Session, &meta.Request{Op: meta.OpMkdir, Path: r.top.Path, Mode: 0o777}))
					r.seen = []meta.Request{{At: top.Attr.Inode}}
					if i >= 2 && step > 0 {
						r.top = r.seen[0] // no name in the root is cached
					}
				}
				write := r.write()
				if r.IntN(100) == 0 {
					_, _ = other.Do(ctx, &write)
				} else {
					_, _ = cache.Write(ctx, holder.Session, &write)
				}
				for range 8 {
					read := r.place()
					read.Op = oneOf(r, meta.OpStat, meta.OpStat, meta.OpStat, meta.OpList, meta.OpReadlink, meta.OpGetXattr, meta.OpListXattr)
					read.Flags, read.Name, read.Limit = oneOf(r, 0, meta.Follow), oneOf(r, "", "a", "x"), oneOf[uint32](r, 0, 1)
					if caller.Admin {
						read.As = oneOf(r, nil, &meta.User{UID: 5}, &meta.User{UID: 5, GID: 5})
					}
					got := describe(cache.Names(ctx, &read))
					reply, err := holder.client.Do(ctx, &read)
					if want := describe(reply, err); got != want {
						t.Fatalf("step %d, after %+v\n%+v\ngot  %s\nwant %s", step, write, read, got, want)
					}
					if err == nil && read.Op == meta.OpStat && read.Path != "" && reply.Attr.Parent > meta.Root {
						r.seen = append(r.seen, meta.Request{At: reply.Attr.Inode, HintAt: reply.Attr.Parent, HintName: path.Base(read.Path)})
					}
				}
			}
			t.Logf("%+v", cache.Counts())
		})
	}
}

// warm reads a path until the cache answers it.
func warm(t *testing.T, cache *client.Cache, path string) {
	gatewaytest.Eventually(t, path+" is cached", func() bool {
		before := cache.Counts().Hits
		must(cache.Stat(t.Context(), path))
		return cache.Counts().Hits > before
	})
}

func TestADirectoryStaysCachedThroughItsHoldersWrites(t *testing.T) {
	ctx, u := t.Context(), join(t, gatewaytest.Start(t, 1), gatewaytest.User, ample)
	directory := must(u.Mkdir(ctx, "d", 0o755)).Inode
	cache := u.client.Cache()
	// On a machine that stalls, a lease can run out at any time.
	gatewaytest.Eventually(t, "a file comes and goes without a read", func() bool {
		warm(t, cache, "d")
		before := cache.Counts()
		for _, op := range []meta.Op{meta.OpCreate, meta.OpSetAttr, meta.OpUnlink} {
			written := must(cache.Write(ctx, u.Session, &meta.Request{Op: op, At: directory, Path: "f", Set: meta.SetMtimeNow}))
			attr, err := cache.Stat(ctx, "d/f")
			if op == meta.OpUnlink && err != meta.NotFound || op != meta.OpUnlink && attr.Version != written.Attr.Version {
				t.Fatalf("after %v: %+v, %v", op, attr, err)
			}
		}
		after := cache.Counts()
		return after.Misses == before.Misses && after.Fills == before.Fills
	})
}

func TestAWalkLeasesASubdirectoryWithoutAMiss(t *testing.T) {
	ctx, u := t.Context(), join(t, gatewaytest.Start(t, 1), gatewaytest.User, ample)
	cache := u.client.Cache()
	must(u.Mkdir(ctx, "d", 0o755))
	tries := 0
	// On a machine that stalls, a lease can run out at any time.
	gatewaytest.Eventually(t, "a subdirectory's first read is a hit", func() bool {
		tries++
		fresh := fmt.Sprint("d/", tries)
		must(cache.Write(ctx, u.Session, &meta.Request{Op: meta.OpMkdir, Path: fresh, Mode: 0o755}))
		warm(t, cache, "d")
		must(cache.Names(ctx, &meta.Request{Op: meta.OpList, Path: "d"}))
		before := cache.Counts().Misses
		must(cache.Stat(ctx, fresh))
		return cache.Counts().Misses == before
	})
}

func TestNothingIsAnsweredFromMemoryAfterASuspension(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	cache := join(t, cell, gatewaytest.User, ample).client.Cache()
	warm(t, cache, "/")
	cell.Gateways[0].Hung.Store(true)
	client.Suspend(meta.MaxCacheMillis * time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := cache.Stat(ctx, "/"); err == nil {
		t.Error("the cache answered without a lease")
	}
}

// A read that was answered before its holder's own write must not be learnt after it.
func TestALateReplyIsNotCachedUnderASuccessor(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	ctx, u := t.Context(), join(t, cell, gatewaytest.Admin, ample)
	must(u.Create(ctx, "f", 0o600, client.Content{}))
	cache := u.client.Cache()
	for mode := range uint32(10) {
		held := make(chan struct{}, 100)
		warm(t, cache, "/")
		cell.DecideWithCaches(func(_ int, calls []meta.Call) gatewaytest.Fate {
			if calls[0].Op != meta.OpList {
				return gatewaytest.Answered
			}
			held <- struct{}{}
			return gatewaytest.Held
		})
		read := make(chan error, 1)
		go func() { read <- errorOf(cache.Stat(ctx, "f")) }()
		select {
		case <-held:
		case err := <-read:
			read <- err // the lease ran out first
		}
		must(cache.Write(ctx, u.Session, &meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetMode, Mode: mode}))
		cell.Decide(nil)
		cell.Gateways[0].Release()
		<-read
		if got := must(cache.Stat(ctx, "f")).Mode; got != mode {
			t.Fatalf("the mode is %o, and was set to %o", got, mode)
		}
		must(cache.Write(ctx, u.Session, &meta.Request{Op: meta.OpRename, Path: "f", ToPath: "f"})) // which has the names forgotten
	}
}

func TestCachesSeeEveryConfirmedWriteWhileRequestsFail(t *testing.T) {
	t.Parallel()
	cell := gatewaytest.Start(t, 2)
	writer := join(t, cell, gatewaytest.Admin, ample)
	// Each write has its directory left alone for a second, so there are many.
	confirmed := make([]atomic.Uint64, 20)
	file := func(i int) string { return fmt.Sprint(i, "/f") }
	for i := range confirmed {
		must(writer.Mkdir(t.Context(), fmt.Sprint(i), 0o755))
		must(writer.Create(t.Context(), file(i), 0o666, client.Content{}))
	}
	cell.DecideWithCaches(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op != meta.OpCache && c.Op.IsCaching() }) && rand.IntN(3) == 0 {
			return gatewaytest.NoMajority
		}
		return gatewaytest.Answered
	})
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	var users []user
	for i := range 3 {
		u := join(t, cell, meta.Caller{Name: fmt.Sprint("user", i), User: meta.User{UID: 5}}, ample)
		users = append(users, u)
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Microsecond) {
				for i := range confirmed {
					least := confirmed[i].Load()
					attr, err := u.client.Cache().Stat(ctx, file(i))
					if err == nil && attr.Version < least {
						t.Errorf("%s shows version %d after %d was confirmed", file(i), attr.Version, least)
						return
					}
				}
			}
		})
	}
	for i := range len(confirmed) {
		u := users[i%len(users)]
		warm(t, u.client.Cache(), file(i))
		reply := must(u.client.Cache().Write(ctx, u.Session, &meta.Request{Op: meta.OpSetAttr, Path: file(i), Set: meta.SetMtimeNow}))
		confirmed[i].Store(reply.Attr.Version)
	}
}

func TestAnAdministratorsCacheAnswersNothingThatIsPushedTooDeep(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	ctx, holder, other := t.Context(), join(t, cell, gatewaytest.Admin, ample), join(t, cell, gatewaytest.Admin, ample)
	deepest := uint64(meta.Root)
	for range meta.MaxSteps - 1 {
		deepest = must(other.Do(ctx, &meta.Request{Op: meta.OpMkdir, At: deepest, Path: "d", Mode: 0o755})).Attr.Inode
	}
	read := meta.Request{Op: meta.OpStat, At: must(other.MkdirAll(ctx, "a/b", 0o755)).Inode}
	cache := holder.client.Cache()
	gatewaytest.Eventually(t, "the directory is cached", func() bool {
		must(cache.Do(ctx, &read))
		return cache.Counts().Hits > 0
	})
	must(other.Do(ctx, &meta.Request{Op: meta.OpRename, Path: "a", ToAt: deepest, ToPath: "a"}))
	got := describe(cache.Do(ctx, &read))
	if want := describe(holder.client.Do(ctx, &read)); got != want || want != meta.Loop.Error() {
		t.Errorf("the cache says %s, and the cell %s", got, want)
	}
}

// After an outage the cell shows a later end once the first has passed, and no write recalls the lease for that.
func TestACacheShowsNoEndOfAPeriodThatTheCellHasLeft(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	ctx := t.Context()
	admin := join(t, cell, gatewaytest.Admin, ample)
	cache := admin.client.Cache()
	periods := map[string]time.Duration{"short": 3 * time.Second, "nearing": time.Minute + 3*time.Second, "long": time.Hour}
	for vault, period := range periods {
		must(admin.Mkdir(ctx, vault, 0o755))
		must(admin.MakeVault(ctx, vault, meta.Compliance, period, time.Second))
		must(admin.Create(ctx, vault+"/deed", 0o644, client.Content{}))
	}
	lastMade := time.Now()
	cell.Outage(2 * time.Second)
	gatewaytest.Eventually(t, "the later end has passed", func() bool {
		must(cache.Stat(ctx, "nearing/deed"))
		before := must(admin.client.Stat(ctx, "short/deed"))
		cached := must(cache.Stat(ctx, "short/deed"))
		after := must(admin.client.Stat(ctx, "short/deed"))
		// The later end wavers a little, and gives way to the first again when it passes.
		if cached.RetainUntil < min(before.RetainUntil, after.RetainUntil)-int64(time.Second) {
			t.Fatalf("the cache shows the end %d, and the cell %d", cached.RetainUntil, after.RetainUntil)
		}
		return time.Since(lastMade) > 6*time.Second
	})
	hits := cache.Counts().Hits
	must(cache.Stat(ctx, "nearing/deed"))
	if cache.Counts().Hits != hits {
		t.Error("a file stayed cached as its end came near")
	}
	warm(t, cache, "long/deed")
}

func TestACacheShowsNoLocatorThatIsNotWanted(t *testing.T) {
	ctx := t.Context()
	u := join(t, gatewaytest.Start(t, 1), gatewaytest.User, ample)
	cache := u.client.Cache()
	must(u.Create(ctx, "f", 0o644, client.Content{Size: 1, Locator: "tape:17"}))
	warm(t, cache, "f")
	reply := must(cache.Do(ctx, &meta.Request{Op: meta.OpStat, Flags: meta.NoLocator, Path: "f"}))
	if reply.Attr.Locator != "" {
		t.Errorf("the reply has the locator %q", reply.Attr.Locator)
	}
}
