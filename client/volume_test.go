package client_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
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

// user is a client with a session.
type user struct {
	*client.Session
	client *client.Client
}

func join(t *testing.T, first *gatewaytest.Cell, caller meta.Caller, patience time.Duration) user {
	c := must(client.Dial(t.Context(), must(client.LoadConfig(first.Config(caller))), client.Options{Patience: patience}))
	t.Cleanup(c.Close)
	return user{must(c.OpenSession(t.Context(), ample)), c}
}

func threeCells(t *testing.T) ([]*gatewaytest.Cell, user) {
	cells := gatewaytest.Start(t, 1).Grow(2)
	return cells, join(t, cells[0], gatewaytest.Admin, ample)
}

// outcome is what a request's answer has in common between two clusters.
func (u user) outcome(r meta.Request) string {
	outcome := make(chan string)
	u.Go(&r, func(reply *meta.Reply, err error) {
		var code meta.Code
		if errors.As(err, &code); err != nil {
			outcome <- code.String()
			return
		}
		text := fmt.Sprintf("OK %d %o %q", reply.Attr.Type, reply.Attr.Mode, reply.Value)
		for name, attr := range reply.Page.All() {
			text += fmt.Sprintf(" %s:%o", name, attr.Mode)
		}
		outcome <- text
	})
	return <-outcome
}

func randomRequest(random *rand.Rand) meta.Request {
	path := func() string {
		path := "/" + string("abcd"[random.IntN(4)])
		for range max(random.IntN(4)-1, 0) {
			path += "/" + string("xy"[random.IntN(2)])
		}
		return path
	}
	ops := []meta.Op{
		meta.OpMkdir, meta.OpMkdir, meta.OpCreate, meta.OpSymlink, meta.OpRmdir, meta.OpRmdir, meta.OpRmdir, meta.OpUnlink,
		meta.OpUnlink, meta.OpUnlink, meta.OpRename, meta.OpLink, meta.OpStat, meta.OpList, meta.OpSetAttr, meta.OpReadlink,
	}
	r := meta.Request{
		Op: ops[random.IntN(len(ops))], Path: path(), ToPath: path(), Value: path(),
		Set: meta.SetMode, Mode: uint32(random.IntN(0o1000)), Flags: meta.Flags(random.IntN(2)) * meta.Follow,
	}
	switch draw := random.IntN(10); {
	case draw == 0:
		r.Path = path()[:2] + "/.." + r.Path
	case draw == 1 && r.Op == meta.OpList:
		r.Path = "/"
	}
	return r
}

// randomRequestAmongRootLinks makes many symlinks that lead to the root, and follows them.
func randomRequestAmongRootLinks(random *rand.Rand) meta.Request {
	r := randomRequest(random)
	switch r.Op {
	case meta.OpCreate, meta.OpSymlink:
		r.Op, r.Value = meta.OpSymlink, []string{"/", "..", "../..", r.Value}[random.IntN(4)]
		if strings.Count(r.Path, "/") == 1 && random.IntN(8) > 0 {
			r.Path += "/x" // most top-level names are left for volumes
		}
	case meta.OpLink, meta.OpReadlink, meta.OpRename:
		ops := []meta.Op{meta.OpSetXattr, meta.OpGetXattr, meta.OpGetXattr, meta.OpRemoveXattr}
		r = meta.Request{Op: ops[random.IntN(len(ops))], Path: r.Path, Flags: meta.Follow, Name: "user.note", Value: r.Value}
	}
	return r
}

// requestsAlongChains meet the limit on symlinks, within a volume and between two.
func requestsAlongChains() (requests []meta.Request) {
	for _, dir := range []string{"/p", "/q", "/p/near0", "/p/far0"} {
		requests = append(requests, meta.Request{Op: meta.OpMkdir, Path: dir, Mode: 0o755})
	}
	near := func(i int) string { return fmt.Sprint("near", i) }
	far := func(i int) string { return fmt.Sprintf("/%c/far%d", "pq"[i%2], i) }
	for i := 1; i <= meta.HeavySymlinks+1; i++ {
		requests = append(requests,
			meta.Request{Op: meta.OpSymlink, Path: "/p/" + near(i), Value: near(i - 1)},
			meta.Request{Op: meta.OpSymlink, Path: far(i), Value: far(i - 1)})
	}
	for i := meta.HeavySymlinks; i <= meta.HeavySymlinks+1; i++ {
		for _, link := range []string{"/p/" + near(i), far(i)} {
			requests = append(requests,
				meta.Request{Op: meta.OpMkdir, Path: fmt.Sprint(link, "/", i)},
				meta.Request{Op: meta.OpStat, Path: link, Flags: meta.Follow},
				meta.Request{Op: meta.OpStat, Path: link + "/.."},
				meta.Request{Op: meta.OpSetAttr, Path: link, Flags: meta.Follow})
		}
	}
	return requests
}

var (
	volumeSeeds = flag.Uint64("seeds", 3, "how many sequences of requests TestSeveralCellsAnswerAsOneDoes makes")
	volumeSteps = flag.Int("steps", 600, "how many requests are in each")
)

// Three clients take turns, so each one's idea of where names live keeps going stale.
func TestSeveralCellsAnswerAsOneDoes(t *testing.T) {
	for seed := range *volumeSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			cells, admin := threeCells(t)
			users := []user{admin, join(t, cells[0], gatewaytest.Admin, ample), join(t, cells[0], gatewaytest.Admin, ample)}
			one := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample)
			random, used := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
			compare := func(step int, r meta.Request) {
				got := users[random.IntN(len(users))].outcome(r)
				if got == meta.CrossVolume.String() && (r.Op == meta.OpRename || r.Op == meta.OpLink) {
					return
				}
				want := one.outcome(r)
				// With two paths, which of two errors wins may differ.
				bothFail := (r.Op == meta.OpRename || r.Op == meta.OpLink) && !strings.HasPrefix(got, "OK") && !strings.HasPrefix(want, "OK")
				if got != want && !bothFail {
					t.Fatalf("step %d, %v %s (to %s, flags %d): got %s, want %s", step, r.Op, r.Path, r.ToPath, r.Flags, got, want)
				}
				if attr, err := admin.client.Lstat(t.Context(), "/a"); step%10 == 0 && err == nil {
					used[admin.client.CellOf(attr.Inode)] = true
				}
			}
			for step := range *volumeSteps {
				compare(step, randomRequest(random))
			}
			if len(used) < 2 {
				t.Errorf("/a lived only in %v, so no map went stale", used)
			}
			for step := range *volumeSteps {
				compare(*volumeSteps+step, randomRequestAmongRootLinks(random))
			}
			for step, r := range requestsAlongChains() {
				compare(2**volumeSteps+step, r)
			}
		})
	}
}

func (u user) cellOf(t *testing.T, path string) string {
	return u.client.CellOf(must(u.client.Stat(t.Context(), path)).Inode)
}

func (u user) names(t *testing.T, path string) (names []string) {
	for entry, err := range u.client.List(t.Context(), path) {
		names = append(names, must(entry, err).Name)
	}
	return names
}

func TestVolumesGoToTheEmptiestCell(t *testing.T) {
	_, u := threeCells(t)
	must(u.MakeVolume(t.Context(), "/named", 0o755, "cell-2"))
	count := map[string]int{u.cellOf(t, "/named"): 1}
	for i := range 8 {
		count[u.client.CellOf(must(u.Mkdir(t.Context(), fmt.Sprint("/v", i), 0o755)).Inode)]++
	}
	if u.cellOf(t, "/named") != "cell-2" || count["cell-0"] != 3 || count["cell-1"] != 3 {
		t.Errorf("the volumes are spread as %v", count)
	}
	var paged []string
	for more, after := true, ""; more; {
		reply := must(u.Do(t.Context(), &meta.Request{Op: meta.OpList, Name: after, Limit: 2}))
		for name := range reply.Page.All() {
			paged = append(paged, name)
		}
		more, after = reply.More, reply.Page.Last
	}
	if want := strings.Fields("named v0 v1 v2 v3 v4 v5 v6 v7"); !slices.Equal(paged, want) {
		t.Errorf("the root lists as %v", paged)
	}
}

func TestNumbersLeadToTheirCells(t *testing.T) {
	_, u := threeCells(t)
	ctx, files := t.Context(), map[uint64]string{}
	for _, cell := range []string{"cell-0", "cell-1", "cell-2"} {
		dir := must(u.MakeVolume(ctx, "/"+cell, 0o755, cell))
		file := must(u.Do(ctx, &meta.Request{Op: meta.OpCreate, At: dir.Inode, Path: "f", Value: cell, Mode: 0o600})).Attr
		files[file.Inode] = cell
		handle, lease := must(u.Open(ctx, "/"+cell+"/f", meta.Read)), must(u.Acquire(ctx, "/"+cell+"/f", meta.Exclusive, ample))
		if dir.Parent != meta.Root || file.Parent != dir.Inode || must(handle.Stat(ctx)).Locator != cell || lease.Inode != file.Inode || lease.Err() != nil {
			t.Errorf("%s: the numbers of %+v, %+v and %+v do not fit", cell, dir, file, lease.Lease)
		}
		must(u.Do(ctx, &meta.Request{Op: meta.OpSetAttr, At: file.Inode, IfVersion: file.Version, Lease: lease.ID}))
		expect(t, handle.Close(ctx), meta.OK)
		if cell != "cell-0" {
			expect(t, errorOf(u.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: "/cell-0/f", Lease: lease.ID})), meta.CrossVolume)
			expect(t, u.Rename(ctx, "/cell-0/f", "/"+cell+"/g", 0), meta.CrossVolume)
			expect(t, errorOf(u.Link(ctx, "/"+cell+"/f", "/cell-0/g")), meta.CrossVolume)
			expect(t, u.Rename(ctx, "/"+cell+"/f", "/"+cell+"/g", 0), meta.OK)
		}
	}
	if len(files) != 3 {
		t.Errorf("three files have the numbers %v", files)
	}
	expect(t, u.Rename(ctx, "/cell-2", "/renamed", 0), meta.OK)
	expect(t, u.Close(ctx), meta.OK)
	other := must(u.client.OpenSession(ctx, ample))
	expect(t, errorOf(other.Acquire(ctx, "/renamed/g", meta.Exclusive, ample)), meta.OK)
}

// The maker's writes stop after each step of a move back to a former home.
func TestAMakerThatDiesLeavesNothingWrong(t *testing.T) {
	for _, fatal := range []meta.Op{meta.OpSymlink, meta.OpUnlink, meta.OpMkdir} {
		t.Run(fatal.String(), func(t *testing.T) {
			t.Parallel()
			cells, u := threeCells(t)
			ctx := t.Context()
			for _, cell := range []string{"cell-1", "cell-2"} {
				must(u.MakeVolume(ctx, "/v", 0o755, cell))
				expect(t, u.Rmdir(ctx, "/v"), meta.OK)
			}
			maker := join(t, cells[0], gatewaytest.Admin, ample)
			for _, cell := range cells {
				cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
					if calls[0].Op != fatal {
						return gatewaytest.Answered
					}
					maker.client.Close()
					return gatewaytest.NoMajority
				})
			}
			if _, err := maker.MakeVolume(ctx, "/v", 0o755, "cell-1"); err == nil {
				t.Fatal("the maker survived")
			}
			for _, cell := range cells {
				cell.Decide(nil)
			}
			fresh := join(t, cells[0], gatewaytest.Admin, ample)
			for _, observer := range []user{u, fresh} {
				expect(t, errorOf(observer.client.Lstat(ctx, "/v")), meta.NotFound)
				expect(t, errorOf(observer.Mkdir(ctx, "/v/x", 0o755)), meta.NotFound)
				if names := observer.names(t, "/"); names != nil {
					t.Errorf("the root lists %v", names)
				}
			}
			must(fresh.MakeVolume(ctx, "/v", 0o755, "cell-0"))
			if cell := u.cellOf(t, "/v/."); cell != "cell-0" {
				t.Errorf("/v is in %s", cell)
			}
		})
	}
}

func TestRacingMakersMakeOneVolume(t *testing.T) {
	cells, u := threeCells(t)
	var makers []user
	for range 6 {
		makers = append(makers, join(t, cells[0], gatewaytest.Admin, ample))
	}
	for round := range 30 {
		var made atomic.Int32
		var racing sync.WaitGroup
		for i, maker := range makers {
			racing.Go(func() {
				if _, err := maker.MakeVolume(t.Context(), "/v", 0o755, fmt.Sprint("cell-", i%3)); err == nil {
					made.Add(1)
				} else if !errors.Is(err, meta.Exists) {
					t.Error(err)
				}
			})
		}
		if racing.Wait(); made.Load() != 1 {
			t.Fatalf("round %d: %d makers succeeded", round, made.Load())
		}
		expect(t, u.Rmdir(t.Context(), "/v"), meta.OK)
	}
}

func TestANameIsKeptInACellForItsLastUser(t *testing.T) {
	cells, admin := threeCells(t)
	ctx, ada := t.Context(), join(t, cells[0], gatewaytest.User, ample)
	must(admin.MakeVolume(ctx, "/v", 0o755, "cell-1"))
	expect(t, admin.Rmdir(ctx, "/v"), meta.OK)
	expect(t, errorOf(ada.MakeVolume(ctx, "/v", 0o755, "cell-0")), meta.NotPermitted)
	must(admin.MakeVolume(ctx, "/fuller", 0o755, "cell-1"))
	must(admin.MakeVolume(ctx, "/fuller-too", 0o755, "cell-2"))
	expect(t, errorOf(ada.Mkdir(ctx, "/v", 0o755)), meta.OK)
}

func TestTheOtherCellsServeWithoutTheFirst(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	must(u.MakeVolume(ctx, "/here", 0o755, "cell-0"))
	must(u.MakeVolume(ctx, "/there", 0o755, "cell-2"))
	cells[0].Gateways[0].Kill()
	late := join(t, cells[0], gatewaytest.Admin, ample)
	must(late.client.Stat(client.PassingRoot(ctx), "/"))
	must(late.MkdirAll(ctx, "/there/a/b", 0o755))
	expect(t, errorOf(late.client.Stat(ctx, "/there/missing")), meta.NotFound)
	must(u.client.Stat(ctx, "/there/a/b"))

	hasty := join(t, cells[0], gatewaytest.Admin, 2*time.Second)
	expect(t, errorOf(hasty.client.Stat(ctx, "/here")), meta.NoMajority)
	cells[0].Gateways[0].Start()
	must(late.client.Stat(ctx, "/here"))
}

func TestARunningClientLearnsOfNewCells(t *testing.T) {
	first, ctx := gatewaytest.Start(t, 1), t.Context()
	old := join(t, first, gatewaytest.Admin, ample)
	must(old.Mkdir(ctx, "/before", 0o755))
	first.Grow(1)
	must(old.client.Stat(ctx, "/before"))
	must(join(t, first, gatewaytest.Admin, ample).Mkdir(ctx, "/after", 0o755))
	must(old.Mkdir(ctx, "/after/x", 0o755))
	if before, after := old.cellOf(t, "/before"), old.cellOf(t, "/after/x"); before != "cell-0" || after != "cell-1" {
		t.Errorf("the volumes are in %s and %s", before, after)
	}
}

// The client has used the volume in a cell that it has since left, and which is now down.
func TestAVolumeThatHasLeftACellOutlivesIt(t *testing.T) {
	ctx, cells := t.Context(), gatewaytest.Start(t, 1).Grow(1)
	maker, old := join(t, cells[0], gatewaytest.Admin, ample), join(t, cells[0], gatewaytest.Admin, time.Second)
	must(maker.MakeVolume(ctx, "/films", 0o755, "cell-0"))
	gatewaytest.Eventually(t, "the client has seen the volume", func() bool { return errorOf(old.client.Stat(ctx, "/films")) == nil })
	expect(t, maker.Rmdir(ctx, "/films"), meta.OK)
	must(maker.MakeVolume(ctx, "/films", 0o755, "cell-1"))
	must(maker.Create(ctx, "/films/reel", 0o644, client.Content{}))
	cells[0].Gateways[0].Kill()
	gatewaytest.Eventually(t, "the client finds the volume", func() bool { return errorOf(old.client.Stat(ctx, "/films/reel")) == nil })
}
