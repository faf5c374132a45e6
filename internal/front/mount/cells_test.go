package mount

import (
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// addVolume makes the directory v in a second cell.
func (r *rig) addVolume() *gatewaytest.Cell {
	other := r.cell.Grow(1)[1]
	r.client = r.dial(gatewaytest.Admin)
	must(must(r.client.OpenSession(r.Context(), time.Minute)).MakeVolume(r.Context(), "/v", 0o755, "cell-1"))
	return other
}

func TestNoChangeArrivesInAnotherCellAfterItsLockHasEnded(t *testing.T) {
	r := newRig(t)
	other := r.addVolume().Gateways[0]
	here, there := r.mount(), r.mount()
	r.ok(flock(r.open(here.path("lock")), unix.LOCK_EX))
	r.ok(unix.Mknod(here.path("v/journal"), unix.S_IFREG|0o644, 0))
	volume := here.fs.inodeAt(here.path("v"))

	other.Kill()
	removed := make(chan fuse.Status)
	go func() { removed <- here.fs.Unlink(nil, &fuse.InHeader{NodeId: volume}, "journal") }()
	r.awaitCall("client.(*Session).Do")
	r.endSession(here)
	r.ok(flock(r.open(there.path("lock")), unix.LOCK_EX))
	other.Start()
	<-removed
	if _, err := os.Stat(there.path("v/journal")); os.IsNotExist(err) {
		t.Error("the file was removed under another mount's lock")
	}
}

// The former holder's change has passed every check of its own, and only the other cell's refusals hold it up.
func TestTheNextHolderOfALockWaitsForAChangeInAnotherCell(t *testing.T) {
	r := newRig(t)
	other := r.addVolume()
	here, there := r.mount(), r.mount()
	r.ok(flock(r.open(here.path("lock")), unix.LOCK_EX))
	r.ok(unix.Mknod(here.path("v/journal"), unix.S_IFREG|0o644, 0))
	heir, volume := r.open(there.path("lock")), there.fs.inodeAt(there.path("v"))

	// The test keeps the change on its way, and the mount never hears of it again.
	caught := make(chan meta.Call, 1)
	var looks atomic.Int64
	other.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if call.Op == meta.OpGetLease {
				looks.Add(1)
			}
			if call.Op == meta.OpUnlink {
				select {
				case caught <- call:
				default:
				}
			}
		}
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == meta.OpUnlink || call.Op == meta.OpRelease }) {
			return gatewaytest.Overloaded
		}
		return gatewaytest.Answered
	})
	removed := make(chan fuse.Status)
	go func() { removed <- here.fs.Unlink(nil, &fuse.InHeader{NodeId: volume}, "journal") }()
	late := <-caught
	r.endSession(here)
	r.ok(flock(heir, unix.LOCK_EX))

	looks.Store(0)
	seen := make(chan error, 1)
	go func() { seen <- unix.Access(there.path("v/journal"), unix.F_OK) }()
	gatewaytest.Eventually(t, "the heir has looked, or waits", func() bool { return len(seen) > 0 || looks.Load() > 2 })
	deliver := sync.OnceFunc(func() { other.Interpose(late) })
	other.Decide(func(int, []meta.Call) gatewaytest.Fate {
		deliver()
		return gatewaytest.Answered
	})
	// This spares the wait for the session to expire, unless it has.
	_, _ = r.client.Do(t.Context(), &meta.Request{Op: meta.OpCloseSession, Session: meta.InCell(1, late.Session)})
	<-removed
	if first, then := <-seen, unix.Access(there.path("v/journal"), unix.F_OK); first != then {
		t.Errorf("under its lock, the heir first got %v and then %v", first, then)
	}
}

func TestHoldersOfLocksChangeFilesInAnotherCell(t *testing.T) {
	r := newRig(t)
	r.addVolume()
	r.ok(os.Chmod(r.mount().path("v"), 0o777))
	r.ok(r.mount().write("lock", ""))
	for _, m := range []*Mount{r.mount(), r.mountAs(gatewaytest.User, 0)} {
		r.ok(flock(r.openWith(m.path("lock"), os.O_RDONLY), unix.LOCK_SH))
		r.shell(m, 0, `cd v; mkdir d; echo one > d/f; echo two >> d/f; chmod 600 d/f; ln d/f g; ln -s g s; mkfifo p
			mv g h; truncate -s 7 h; echo $(cat d/f) $(ls ..); rm -r d h s p`, "one two lock v")
	}
}

// expectAHolderServed locks a file in the volume v, and then reads f, which is in the first cell.
func (r *rig) expectAHolderServed(m *Mount) {
	r.ok(flock(r.open(m.path("v/lock")), unix.LOCK_EX))
	haste.Store(int64(Patience))
	defer haste.Store(0)
	_, err := os.ReadFile(m.path("f"))
	if err != nil {
		r.Errorf("the holder was refused: %v", err)
	}
}

func TestAHolderOfALockReachesACellWhoseRootSheCannotRead(t *testing.T) {
	r := newRig(t)
	r.addVolume()
	admin := r.mount()
	r.ok(admin.write("f", "text"))
	r.ok(os.Chmod(admin.path("v"), 0o777))
	r.ok(os.Chmod(admin.dir, 0o711))
	m := r.mountAs(gatewaytest.User, 0)
	r.holds(m.path("f"), "text")
	r.expectAHolderServed(m)
}

func TestAMountKeepsItsLocksAndOpenFilesInTheOtherCells(t *testing.T) {
	r := newRig(t)
	r.addVolume()
	here, there := r.mount(), r.mount()
	lost, kept, nameless := r.open(here.path("lock")), r.open(here.path("v/lock")), r.open(here.path("v/scratch"))
	r.ok(os.Remove(nameless.Name()))
	r.ok(flock(lost, unix.LOCK_EX))
	r.ok(flock(kept, unix.LOCK_EX))

	l := here.leases(lost)[0]
	r.endSession(here)
	l.session.KeepAliveNow(0)
	<-l.lost
	r.want(here.write("f", "unguarded"), unix.EIO)
	r.want(flock(lost, unix.LOCK_UN), unix.EIO)

	r.ok(flock(lost, unix.LOCK_EX))
	r.ok(here.write("f", "guarded"))
	r.want(flock(r.open(there.path("v/lock")), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	must(nameless.WriteString("text"))
	r.ok(nameless.Sync())
	r.ok(flock(kept, unix.LOCK_UN))
}

func TestAMountStartsWithoutTheFirstCell(t *testing.T) {
	t.Run("killed", func(t *testing.T) { startWithoutTheFirstCell(t, false) })
	t.Run("paused", func(t *testing.T) { startWithoutTheFirstCell(t, true) })
}

func startWithoutTheFirstCell(t *testing.T, paused bool) {
	r := newRig(t)
	r.addVolume()
	r.ok(blob.Resume(t.Context(), r.client))
	must(must(r.client.OpenSession(t.Context(), time.Minute)).Chmod(t.Context(), "/v", 0o777))
	r.cell.Gateways[0].Kill()
	if paused {
		// The kernel still accepts connections for a paused process.
		defer must(net.Listen("tcp", r.cell.Gateways[0].Address)).Close()
	}
	for _, caller := range []meta.Caller{gatewaytest.Admin, gatewaytest.User} {
		c := r.dial(caller)
		r.store = must(blob.Open(t.Context(), c, ""))
		began := time.Now()
		m := r.mountWith(c, 0)
		if time.Since(began) >= Patience {
			t.Errorf("the mount of %s waited for the first cell", caller.Name)
		}
		r.ok(flock(r.open(m.path("v/lock of "+caller.Name)), unix.LOCK_EX))
		r.ok(m.write("v/"+caller.Name, "text"))
		r.holds(m.path("v/root"), "text")
	}
}

func TestAnUndecidedNameIsRefusedWithoutRetries(t *testing.T) {
	tries := 0
	_, err := persist(func() (*meta.Reply, error) {
		tries++
		return nil, client.ErrUndecided
	})
	if tries != 1 || err != client.ErrUndecided {
		t.Errorf("%d tries gave %v", tries, err)
	}
}
