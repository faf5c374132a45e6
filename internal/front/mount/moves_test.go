package mount

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// swapElsewhere exchanges two directories that no mount has looked at. Each time makes two moves.
func (r *rig) swapElsewhere(times int) {
	for _, path := range []string{"left", "left/d", "right", "right/d"} {
		r.cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpMkdir, Path: path}})
	}
	for range times {
		r.cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "left/d", ToPath: "right/d", Flags: meta.Exchange}})
	}
}

// workBeneath returns the path of ../f from a directory that a user's mount has found in top/old, and has checked there.
func (r *rig) workBeneath(top string) string {
	here, there := r.mountAs(gatewaytest.User, 0), r.mount()
	r.shell(there, 0, "cd "+top+"; mkdir old old/work new; echo old > old/f; echo new > new/f", "")
	path := fmt.Sprintf("/proc/self/fd/%d/../f", r.openWith(here.path(top+"/old/work"), unix.O_PATH).Fd())
	r.holds(path, "old\n")
	return path
}

func TestAParentFollowsAMoveAmongOthers(t *testing.T) {
	for name, c := range map[string]struct{ before, after int }{
		"on a later page": {before: meta.MaxList},
		"no longer kept":  {after: meta.KeptMoves / 2},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			path := r.workBeneath(".")
			r.swapElsewhere(c.before)
			r.ok(r.session.Rename(t.Context(), "/old/work", "/new/work", 0))
			r.swapElsewhere(c.after)
			r.holds(path, "new\n")
		})
	}
}

func TestAParentFollowsAMoveInAnotherCell(t *testing.T) {
	r := newRig(t)
	r.addVolume()
	path := r.workBeneath("v")
	there := r.mount()
	r.ok(unix.Rename(there.path("v/old/work"), there.path("v/new/work")))
	r.holds(path, "new\n")
}

func TestMovesElsewhereCauseNoCheckOfAKnownParent(t *testing.T) {
	r := newRig(t)
	here := r.mountAs(gatewaytest.User, 0)
	for i := range 20 {
		r.ok(os.Mkdir(here.path(fmt.Sprint(i)), 0o755))
	}
	must(os.Stat(here.dir))
	var checks atomic.Int64
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpStat && c.At > meta.Root }) {
			checks.Add(1)
		}
		return gatewaytest.Answered
	})
	r.swapElsewhere(20)
	must(os.Stat(here.dir))
	if checks.Load() != 0 {
		t.Errorf("%d bundles had a read about a directory that had not moved", checks.Load())
	}
}

func TestARenameMeetsTwoDirectoriesThatWereMovedBeforeThousands(t *testing.T) {
	const others = 4000
	r := newRig(t)
	plant := func(op meta.Op, path, to string) {
		r.cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: op, Path: path, ToPath: to}})
	}
	for _, name := range []string{"old", "old/one", "old/two", "first", "second", "from", "to"} {
		plant(meta.OpMkdir, name, "")
	}
	for i := range others {
		plant(meta.OpMkdir, fmt.Sprint("from/", i), "")
	}
	m := r.mount()
	move := func(from, to string) {
		must(os.Stat(m.path(from)))
		must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpRename, Path: from, ToPath: to}))
	}
	move("old/one", "first/one")
	move("old/two", "second/two")
	for i := range others {
		move(fmt.Sprint("from/", i), fmt.Sprint("to/", i))
	}
	r.ok(unix.Rename(m.path("first/one"), m.path("second/two")))
}
