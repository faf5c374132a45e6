package mount

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// movedFromOld returns a user's mount, and a descriptor of a directory that it has found in /old, and another client has moved to /new.
func (r *rig) movedFromOld(modeOfNew string) (*Mount, int) {
	here := r.mountAs(gatewaytest.User, 0)
	r.shell(r.mount(), 0, "mkdir old old/work; mkdir -m "+modeOfNew+" new; echo old > old/f", "")
	work := r.openWith(here.path("old/work"), unix.O_PATH)
	r.ok(r.session.Rename(r.Context(), "/old/work", "/new/work", 0))
	return here, int(work.Fd())
}

func (r *rig) expectNoWayUp(here *Mount, work int, want error) {
	r.Helper()
	for range 2 {
		r.want(unix.Fstatat(work, "../f", new(unix.Stat_t), 0), want)
	}
	r.holds(here.path("old/f"), "old\n")
}

func TestADirectoryThatIsMovedOutOfReachHasNoParent(t *testing.T) {
	r := newRig(t)
	here, work := r.movedFromOld("700")
	r.expectNoWayUp(here, work, unix.EACCES)
	r.shell(r.mount(), 0, "chmod 755 new; echo new > new/f", "")
	r.holds(here.dir+"/new/work/../f", "new\n")
}

func TestADirectoryThatIsMovedAndRemovedHasNoParent(t *testing.T) {
	r := newRig(t)
	here, work := r.movedFromOld("755")
	r.ok(os.Remove(r.mount().path("new/work")))
	r.expectNoWayUp(here, work, unix.ESTALE)
}

func TestADirectoryThatIsOnlyRemovedKeepsItsParent(t *testing.T) {
	r := newRig(t)
	r.swapElsewhere(1)
	here := r.mountAs(gatewaytest.User, 0)
	r.ok(os.Mkdir(here.path("work"), 0o755))
	r.ok(os.Remove(r.mount().path("work")))
	r.ok(os.Mkdir(here.path("next"), 0o755))
	next := r.openWith(here.path("next"), unix.O_PATH)
	r.ok(os.Remove(r.mount().path("next")))
	r.ok(unix.Mkdirat(int(next.Fd()), "../last", 0o755))
}

func TestARecoveryRefusesNoCallAboveDirectoriesThatHaveNotMoved(t *testing.T) {
	for _, swaps := range []int{0, 1, fewMoves} {
		r := newRig(t)
		there := r.mount()
		r.shell(there, 0, "mkdir shut shut/work removed", "")
		here := r.mountAs(gatewaytest.User, 0)
		r.swapElsewhere(swaps)
		r.shell(there, 0, "chmod -R 755 *", "")
		root, work := r.openWith(here.dir, unix.O_PATH), r.openWith(here.path("shut/work"), unix.O_PATH)
		r.openWith(here.path("removed"), unix.O_PATH)
		r.shell(there, 0, "chmod 700 shut; rmdir removed", "")
		r.cell.Recover(r.cell.Copy())
		r.ok(unix.Fstat(int(root.Fd()), new(unix.Stat_t)))
		r.shell(there, 0, "chmod 755 shut", "")
		r.ok(unix.Fstatat(int(work.Fd()), "..", new(unix.Stat_t), 0))
	}
}

func TestAMoveOutOfReachIsNotTakenForOneThatARecoveryLost(t *testing.T) {
	for _, swaps := range []int{0, fewMoves} {
		r := newRig(t)
		r.cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.Answered }) // no cache outlasts a real recovery
		r.swapElsewhere(1)
		here := r.mountAs(gatewaytest.User, 0)
		r.shell(r.mount(), 0, "mkdir first first/work old; mkdir -m 700 new; echo old > old/f", "")
		before := r.cell.Copy()
		moveTo := func(path string) {
			r.cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "first/work", ToPath: path}})
			r.swapElsewhere(swaps)
		}
		moveTo("old/work")
		work := r.openWith(here.path("old/work"), unix.O_PATH)
		must(os.Stat(here.dir))
		r.cell.Recover(before)
		moveTo("new/work")
		r.expectNoWayUp(here, int(work.Fd()), unix.EACCES)
	}
}

func TestARemovalHidesNoMoveThatTookTheSequenceOfOneThatARecoveryLost(t *testing.T) {
	r := newRig(t)
	r.cell.Decide(func(int, []meta.Call) gatewaytest.Fate { return gatewaytest.Answered }) // no cache outlasts a real recovery
	here := r.mount()
	r.shell(r.mount(), 0, "mkdir first first/work old new; echo old > old/f", "")
	plant := func(op meta.Op, from, to string) {
		r.cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: op, Path: from, ToPath: to}})
	}
	before := r.cell.Copy()
	plant(meta.OpRename, "first/work", "old/work")
	work := r.openWith(here.path("old/work"), unix.O_PATH)
	r.ok(here.fs.moves.catchUp(0))
	must(work.Stat())
	r.cell.Recover(before)
	plant(meta.OpRename, "first/work", "new/work")
	plant(meta.OpRmdir, "new/work", "")
	r.expectNoWayUp(here, int(work.Fd()), unix.ESTALE)
}
