package client_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func drawn[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

// awkwardRequest has dots and symlinks of every kind, the root, and users who are often refused.
func awkwardRequest(random *rand.Rand) meta.Request {
	path := func() string {
		path := drawn(random, "/a", "/a", "/b", "/b", "/c", "/d..d")
		for range drawn(random, 0, 0, 1, 1, 1, 2, 3) {
			path += drawn(random, "/x", "/x", "/x", "/y..y", "/y..y", "/a", "/.", "/..")
		}
		return path
	}
	r := drawn(random, []meta.Request{
		{Op: meta.OpMkdir, Mode: 0o777}, {Op: meta.OpMkdir, Mode: 0o777}, {Op: meta.OpMkdir, Mode: 0o755}, {Op: meta.OpCreate, Mode: 0o666},
		{Op: meta.OpSymlink, Value: drawn(random, path(), path(), ".."+path(), "x", "/", "..")},
		{Op: meta.OpRmdir}, {Op: meta.OpUnlink}, {Op: meta.OpUnlink}, {Op: meta.OpLink, ToPath: path()},
		{Op: meta.OpRename, ToPath: path()}, {Op: meta.OpRename, ToPath: path(), Flags: drawn(random, meta.NoReplace, meta.Exchange)},
		{Op: meta.OpStat}, {Op: meta.OpList}, {Op: meta.OpReadlink},
		{Op: meta.OpSetAttr, Set: meta.SetMode, Mode: drawn[uint32](random, 0o777, 0o777, 0o1777, 0o755, 0o700)},
		{Op: meta.OpSetXattr, Name: "user.note", Value: path()}, {Op: meta.OpGetXattr, Name: "user.note"},
	}...)
	r.Path = path()
	r.Flags |= drawn(random, 0, meta.Follow)
	r.As = drawn(random, nil, nil, &gatewaytest.User.User, &mallory.User)
	return r
}

// hinder makes a cell slow, or stops it for a moment. It returns what waits for the end of that.
func hinder(random *rand.Rand, cell *gatewaytest.Cell, read bool) (wait func()) {
	const length = 300 * time.Millisecond // longer than a client waits before it asks another cell
	if !read || random.IntN(2) == 0 {
		atNth(cell, meta.OpStat, 1, func() gatewaytest.Fate {
			time.Sleep(length)
			return gatewaytest.Answered
		})
		return func() { cell.Decide(nil) }
	}
	cell.Gateways[0].Kill()
	started := make(chan struct{})
	time.AfterFunc(length, func() {
		cell.Gateways[0].Start()
		close(started)
	})
	return func() { <-started }
}

// This is TestSeveralCellsAnswerAsOneDoes with refusals, cells that are slow or stopped, and gRPC programs beside the Go clients.
func TestSeveralCellsAnswerAsOneDoesAmidFaultsAndOtherPrograms(t *testing.T) {
	for seed := range *volumeSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			cells, admin := threeCells(t)
			users := []user{admin, join(t, cells[0], gatewaytest.Admin, ample)}
			one := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample)
			var programs []api.MetadataClient
			for i := range cells {
				programs = append(programs, byGRPC(t, cells, i, gatewaytest.Admin))
			}
			random := rand.New(rand.NewPCG(seed, 1))
			for step := range 2 * *volumeSteps {
				r, wait := awkwardRequest(random), func() {}
				if step%200 == 0 {
					r = meta.Request{Op: meta.OpStat, Path: r.Path, Flags: meta.Follow}
				}
				if step%100 == 0 {
					wait = hinder(random, drawn(random, cells...), r.Op.IsRead())
				}
				got := drawn(random, users...).outcome(r)
				wait()
				if got == meta.CrossVolume.String() && r.ToPath != "" {
					continue
				}
				want := one.outcome(r)
				// With two paths, which of two errors wins may differ.
				bothFail := r.ToPath != "" && !strings.HasPrefix(got, "OK") && !strings.HasPrefix(want, "OK")
				if got != want && !bothFail {
					t.Fatalf("step %d, %v %s (to %s, flags %d, as %v): got %s, want %s", step, r.Op, r.Path, r.ToPath, r.Flags, r.As, got, want)
				}
				compareWithPrograms(t, admin, programs, drawn(random, "/a", "/b", "/c"))
			}
		})
	}
}

// compareWithPrograms has one program read a top-level entry in its cell, and another try to move its forward.
func compareWithPrograms(t *testing.T, u user, programs []api.MetadataClient, path string) {
	ctx := t.Context()
	entry, err := u.client.Lstat(ctx, path)
	if err != nil {
		expect(t, err, meta.NotFound)
		return
	}
	home := meta.CellOf(entry.Inode)
	var seen *api.Attr
	gatewaytest.Eventually(t, "the cell answers", func() bool {
		seen, err = programs[home].Stat(ctx, &api.PathRequest{Path: path})
		return err == nil
	})
	if seen.Inode != entry.Inode || seen.Version != entry.Version {
		t.Fatalf("%s is %v by gRPC, and %+v", path, seen, entry)
	}
	if home != 0 && errorOf(programs[0].Rename(ctx, &api.RenameRequest{Path: path, ToPath: "/aside"})) == nil {
		t.Fatalf("the forward of %s was moved", path)
	}
}
