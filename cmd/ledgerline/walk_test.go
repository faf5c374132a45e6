package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/lab/frozen"
	"ledgerline/meta"
)

// startWithSession starts a cell for the commands of this process, and opens an administrator's session.
func startWithSession(t *testing.T) (*gatewaytest.Cell, *client.Client, *client.Session) {
	return withSession(t, gatewaytest.Start(t, 1))
}

// startFrom begins with a state of testdata.
func startFrom(t *testing.T, state string) (*gatewaytest.Cell, *client.Client, *client.Session) {
	cell := gatewaytest.Start(t, 1)
	cell.Restore(frozen.Records(t, state))
	return withSession(t, cell)
}

func withSession(t *testing.T, cell *gatewaytest.Cell) (*gatewaytest.Cell, *client.Client, *client.Session) {
	config := cell.Config(gatewaytest.Admin)
	t.Setenv(configVariable, config)
	c := must(client.Dial(t.Context(), must(client.LoadConfig(config)), client.Options{Patience: time.Minute}))
	t.Cleanup(c.Close)
	return cell, c, must(c.OpenSession(t.Context(), time.Hour))
}

// listInOrder has walks list one directory at a time, so that a test can change a tree between two listings.
func listInOrder(t *testing.T) {
	readAhead = 1
	t.Cleanup(func() { readAhead = 0 })
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // pools outlast one
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A path for each level would take 8 MB by the time that the walk reaches the bottom.
func TestADeepTreeCostsAWalkLittleMemory(t *testing.T) {
	const levels, mostBytes = 250, 4 << 20
	cell, _, s := startWithSession(t)
	bottom := must(s.Mkdir(t.Context(), "/deep", 0o755)).Inode
	for range levels {
		mkdir := meta.Request{Op: meta.OpMkdir, At: bottom, Path: strings.Repeat("n", meta.MaxName), Mode: 0o755}
		bottom = must(s.Do(t.Context(), &mkdir)).Attr.Inode
	}
	for _, line := range []string{"retain -r --mode none /deep", "rm -r /deep"} {
		before, atBottom := liveBytes(), 0
		cell.BeforeEach(func(call *meta.Call) {
			if call.Op == meta.OpList && call.At == bottom {
				atBottom = liveBytes()
			}
		})
		err := runLine(t, io.Discard, line)
		cell.Decide(nil)
		if err != nil || atBottom == 0 || atBottom-before > mostBytes {
			t.Errorf("%s took %d bytes: %.200v", line, atBottom-before, err)
		}
	}
}

func TestRecursiveCommandsGetThroughATreeOfAnyDepth(t *testing.T) {
	for _, line := range []string{"hold -r case /a/b", "retain -r --mode governance --until 2100-01-01T00:00:00Z /a/b", "rm -r /a/b"} {
		_, c, s := startWithSession(t)
		chain := strings.Repeat("/d", 200)
		must(s.MkdirAll(t.Context(), "/inner"+chain, 0o755))
		deed := must(s.Create(t.Context(), "/inner"+chain+"/deed", 0o644, client.Content{}))
		must(s.MkdirAll(t.Context(), "/middle"+chain, 0o755))
		must(s.MkdirAll(t.Context(), "/a/b"+chain, 0o755))
		must(0, s.Rename(t.Context(), "/inner", "/middle"+chain+"/inner", 0))
		must(0, s.Rename(t.Context(), "/middle", "/a/b"+chain+"/middle", 0))

		err := runLine(t, io.Discard, line)
		if err != nil {
			t.Fatalf("%s: %.200v", line, err)
		}
		reply, err := c.Do(t.Context(), &meta.Request{Op: meta.OpStat, At: deed.Inode})
		locked := err == nil && (len(reply.Attr.Holds) > 0 || reply.Attr.RetainMode != 0)
		if !locked && !errors.Is(err, meta.NotFound) {
			t.Errorf("%s did not reach the deepest file: %v", line, err)
		}
	}
}

// Whoever can move a directory above a private one chooses the depth at which that lies.
func TestARecursiveCommandTakesNothingOutOfAPrivateDirectory(t *testing.T) {
	for _, line := range []string{"hold -r case /a", "rm -r /a"} {
		cell, _, s := startWithSession(t)
		letters := sinkTree(t, s, 0o700)
		var exposed atomic.Bool
		cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
			if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == meta.OpRename && call.IfInode == letters.Inode }) {
				exposed.Store(true)
			}
			return gatewaytest.Answered
		})
		err := runLine(t, io.Discard, line)
		if exposed.Load() || !errors.Is(err, meta.Loop) {
			t.Errorf("%s gave %.200v, and moved a directory to where everybody can read it: %v", line, err, exposed.Load())
		}
	}
}

func TestATreeThatIsPrivateThroughoutIsRemovedAtAnyDepth(t *testing.T) {
	_, _, s := startWithSession(t)
	sinkTree(t, s, 0o700)
	must(s.Do(t.Context(), &meta.Request{Op: meta.OpSetAttr, Path: "/a" + sunk + "/own/letters", Set: meta.SetMode, Mode: 0o700}))
	must(0, runLine(t, io.Discard, "rm -r /a"))
}

// sunk leads from a top-level directory to one at depth 254.
var sunk = strings.Repeat("/d", meta.MaxSteps-3)

// sinkTree returns a directory beneath /a whose file is too deep to be reached. The one above it has the mode.
func sinkTree(t *testing.T, s *client.Session, mode uint32) (letters *meta.Attr) {
	must(s.Mkdir(t.Context(), "/own", mode))
	letters = must(s.Mkdir(t.Context(), "/own/letters", 0o755))
	must(s.Create(t.Context(), "/own/letters/deed", 0o644, client.Content{}))
	must(s.MkdirAll(t.Context(), "/a"+sunk, 0o755))
	must(0, s.Rename(t.Context(), "/own", "/a"+sunk+"/own", 0))
	return letters
}

func TestRepeatingLocksMovesNothing(t *testing.T) {
	_, c, s := startWithSession(t)
	letters := sinkTree(t, s, 0o755)
	err := runLine(t, io.Discard, "retain --repeat /a")
	t.Logf("%.200v", err)
	if must(c.Do(t.Context(), &meta.Request{Op: meta.OpStat, At: letters.Inode})).Attr.Parent != letters.Parent {
		t.Error("it moved a directory for good")
	}
}

func TestRemovingATreeSparesADirectoryThatIsMovedOutInTime(t *testing.T) {
	cell, c, s := startWithSession(t)
	listInOrder(t)
	first := must(s.MkdirAll(t.Context(), "/t/a", 0o755))
	must(s.MkdirAll(t.Context(), "/t/z/deed", 0o755))
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == meta.OpList && call.At == first.Inode }) {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "/t/z", ToPath: "/saved"}})
		}
		return gatewaytest.Answered
	})
	must(0, runLine(t, io.Discard, "rm -r /t"))
	must(c.Stat(t.Context(), "/saved/deed"))
}

// A listing has several pages, and the walk goes down from the first.
func TestARecursiveListingKeepsALargeDirectoryTogether(t *testing.T) {
	cell, _, s := startWithSession(t)
	must(s.MkdirAll(t.Context(), "/t/a/inner", 0o755))
	must(s.MkdirAll(t.Context(), "/t/z", 0o755))
	want := "/t:\na\n"
	for i := range meta.MaxList + 1 {
		name := fmt.Sprintf("f%04d", i)
		cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpCreate, Path: "/t/" + name}})
		want += name + "\n"
	}
	want += "z\n\n/t/a:\ninner\n\n/t/a/inner:\n\n/t/z:\n"
	var got strings.Builder
	must(0, runLine(t, &got, "ls -R /t"))
	if got.String() != want {
		t.Errorf("the listing has %d bytes of %d, and ends with %q", got.Len(), len(want), got.String()[max(got.Len()-60, 0):])
	}
}

// The other tests of changes during a walk fix the order of its listings. This one leaves it free.
func TestALockAndACountAreRightWhileDirectoriesMove(t *testing.T) {
	cell, c, s := startWithSession(t)
	ctx := t.Context()
	const shelves, boxes = 8, 24
	var at [boxes]int
	for box := range at {
		at[box] = box % shelves
		dir := fmt.Sprintf("/v/%d/deep/box%d", at[box], box)
		must(s.MkdirAll(ctx, dir, 0o755))
		must(s.Create(ctx, dir+"/deed", 0o644, client.Content{Size: 10}))
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, line := range []string{"quota set /v --bytes 1M", "hold -r case /v"} {
		moves := 0
		cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
			if moves < maxPasses-2 && slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == meta.OpList }) {
				moves++
				for box, from := range at {
					at[box] = random.IntN(shelves)
					rename := meta.Request{Op: meta.OpRename, Path: fmt.Sprintf("/v/%d/deep/box%d", from, box), ToPath: fmt.Sprintf("/v/%d/deep/box%d", at[box], box)}
					cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: rename})
				}
			}
			return gatewaytest.Answered
		})
		must(0, runLine(t, io.Discard, line))
		cell.Decide(nil)
	}
	usage := must(c.Do(ctx, &meta.Request{Op: meta.OpUsage, Path: "/v"})).Usage
	var held strings.Builder
	must(0, runLine(t, &held, "find /v --type f --hold case"))
	if count := strings.Count(held.String(), "\n"); count != boxes || usage.Bytes != 10*boxes || usage.Files != 2*shelves+2*boxes {
		t.Errorf("%d files are held, and the count is %+v", count, usage)
	}
}
