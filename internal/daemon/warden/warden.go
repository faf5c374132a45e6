// Package warden starts, restarts, kills, empties and re-keys one machine's
// nodes. It tells the monitors what it sees, and does what a majority of them
// say is decided: it never judges an executor itself.
//
// A warden's folder holds:
//
//	lock                 held while the warden or any of its monitors and gateways lives
//	keys/authority.pem   the authority, if this machine is the whole cluster
//	keys/CELL/NODE.pem   a node's key and certificate
//	import               the import that has left the executors' seeds, if any
//	layouts/CELL         the last layout that the cell is known to have committed
//	largest-store        its size, once the disk is filling, for a content store in this folder
//	latest-life/CELL     the latest life of the cell that is known to have committed
//	lives/CELL/NODE      an executor's latest instance and process
//	data/CELL/NODE/      a node's data, which may be lost or rolled back
//	data/CELL/NODE.aside-N/  that of its decommissioned incarnation N, until it may be deleted
//	data/CELL/NODE.former-life-N/  a store of another life of the cell, which only an operator deletes
//	logs/CELL/NODE.log   what a node wrote to standard error
//	logs/warden.log
package warden

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
)

// Warden has sole charge of a folder from Open to Close.
type Warden struct {
	authority atomic.Pointer[pki.Authority]
	orders    chan orders
	// groups has each cell's *cellGroup, by its name.
	groups sync.Map
	dir    string
	// ordersDir is as in NoteFoundingsIn.
	ordersDir string
	lock      *os.File
	// charge is as in chargeOf.
	charge string
	// mark is as in pki.MarkOf.
	mark    string
	log     *slog.Logger
	logFile io.Closer
	// replacingKeys keeps a second supervisor from setting aside the folder that the first has just made.
	replacingKeys sync.Mutex
	stores        storeSizes
}

// Open takes charge of a folder that holds a whole cluster, authority and all.
func Open(dir string) (*Warden, error) {
	w, err := OpenWith(dir, nil)
	if err != nil {
		return nil, err
	}
	authority, err := pki.OpenAuthority(w.path("keys", "authority.pem"))
	if err != nil {
		return nil, errors.Join(err, w.Close())
	}
	w.authority.Store(authority)
	return w, nil
}

// OpenWith takes charge of one machine's folder, and creates it if need be.
func OpenWith(dir string, deputy *pki.Authority) (*Warden, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	w := &Warden{dir: dir, orders: make(chan orders), mark: rand.Text()}
	w.authority.Store(deputy)
	if w.lock, err = lock(dir); err != nil {
		return nil, err
	}
	w.charge, err = chargeOf(w.lock)
	if err == nil {
		err = w.endLeftovers()
	}
	if err != nil {
		return nil, errors.Join(err, w.lock.Close())
	}
	logFile := w.openLog("warden")
	w.log, w.logFile = slog.New(slog.NewTextHandler(logFile, nil)), logFile
	return w, nil
}

// Authority signs the keys of the machine's nodes.
func (w *Warden) Authority() *pki.Authority { return w.authority.Load() }

// Close gives the folder up.
func (w *Warden) Close() error { return errors.Join(w.logFile.Close(), w.lock.Close()) }

func (w *Warden) path(names ...string) string { return filepath.Join(w.dir, filepath.Join(names...)) }

// DataDir is a node's own folder within its warden's.
func DataDir(dir, cell, node string) string { return filepath.Join(dir, "data", cell, node) }

// lockPatience gives the nodes of a warden that was just killed time to die.
const lockPatience = 3 * time.Second

func lock(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockPatience); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return file, nil
		}
	}
	file.Close()
	return nil, fmt.Errorf("another warden, or `ledgerline up`, has charge of %s: %w", dir, err)
}

// Programs says where the nodes' programs are, and how they run.
type Programs struct {
	// Daemon is ledgerlined. It runs monitors and gateways, with its "node" command,
	// and is the launcher that confines executors.
	Daemon string
	// ExecutorDir holds ledgerline-executor-VARIANT for each variant.
	ExecutorDir string
	// EqualShares gives every node a session, and so an equal share of a busy
	// processor. Any other session on the machine then counts as one node.
	EqualShares bool
}

// EqualSharesUsage describes the flag that sets Programs.EqualShares.
//
// With --equal-shares, one thread beside a neighbour's sixteen got half of a core, where without it it got 3 to 4%. The effect on a
// cell at full load was not measured. It is off because all of a terminal's programs, clients among them, then weigh as much as one
// node, and because the nodes leave the process group of "up", by which a shell or a script stops them all.
// Turn it on where a machine runs only nodes, as the systemd unit does (journal/containment.md).
const EqualSharesUsage = "give each node as much of a busy processor as any other session of the machine"

// of returns the program that a node ends up running.
func (p Programs) of(n cluster.Node) (string, error) {
	path := p.Daemon
	if n.Kind == node.Executor {
		path = p.executorOf(n.Variant)
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return exec.LookPath(path)
}

// executorOf takes a variant by its former name too, which an older layout has.
func (p Programs) executorOf(variant string) string {
	return filepath.Join(p.ExecutorDir, "ledgerline-executor-"+quorum.CurrentName(variant))
}

// Run keeps the machine's nodes running until ctx ends, and returns when they
// are dead. It shows each cell's views to observe, which must not block, on a
// goroutine for each cell.
func (w *Warden) Run(ctx context.Context, layout *cluster.Layout, machine cluster.Machine, programs Programs, observe func(*cluster.Cell, *wire.View)) error {
	first := orders{layout, machine, w.Authority()}
	if err := w.refuseOtherSeeds(layout); err != nil {
		return err
	}
	refusals, err := w.refusals(ctx, first)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for next := first; ; {
			for _, cell := range next.layout.Cells {
				if g, found := w.groups.Load(cell.Name); found {
					send(ctx, g.(*cellGroup).newOrders, next)
					continue
				}
				g := w.newCellGroup(next, cell.Name, programs, observe)
				g.refusal = refusals[g.name]
				w.groups.Store(g.name, g)
				group.Go(func() error { return g.run(ctx) })
			}
			select {
			case next = <-w.orders:
			case <-ctx.Done():
				return nil
			}
		}
	})
	return group.Wait()
}

type orders struct {
	layout    *cluster.Layout
	machine   cluster.Machine
	authority *pki.Authority
}

// Follow gives Run a later layout or authority. Nodes that stay on the machine
// learn where the others now are, and restart in turn only for a rotation.
func (w *Warden) Follow(ctx context.Context, layout *cluster.Layout, machine cluster.Machine, authority *pki.Authority) {
	w.log.Info("following new orders")
	w.authority.Store(authority)
	send(ctx, w.orders, orders{layout, machine, authority})
}

func send[T any](ctx context.Context, to chan<- T, value T) {
	select {
	case to <- value:
	case <-ctx.Done():
	}
}
