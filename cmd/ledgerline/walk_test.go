package main

import (
	"errors"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// startWithSession starts a cell for the commands of this process, and opens an administrator's session.
func startWithSession(t *testing.T) (*gatewaytest.Cell, *client.Client, *client.Session) {
	cell := gatewaytest.Start(t, 1)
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
		cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
			if calls[0].Op == meta.OpList && calls[0].At == bottom {
				atBottom = liveBytes()
			}
			return gatewaytest.Answered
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
