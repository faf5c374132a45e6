package warden

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/confine"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/process"
)

const (
	// infancy is how long a life must last to show that the node can start.
	infancy = 5 * time.Second
	// An executor that crashes in infancy so many times in a row is reported as damaged.
	crashesForDamage = 3
	// A full or failing disk often heals, and fails all its nodes at once. It counts
	// only after so many failures in a row, which take about a minute.
	diskFailuresForDamage = 35
	// The first failure costs no wait. From the second on, the wait doubles.
	firstBackoff = 50 * time.Millisecond
	lastBackoff  = 2 * time.Second
)

// keeper sees one node through its lives and incarnations, one process at a time.
type keeper struct {
	warden *Warden
	ward   *ward
	node   cluster.Node
	// ledgerline is what is started, and program what an executor then becomes.
	ledgerline, program string
	folder              folder
	log                 *slog.Logger
	// sentenced holds a value when condemned, dismissed or renewed has risen.
	sentenced chan struct{}

	// end returns once run has. It and waited, which counts the ticks of its turn, belong to the ward.
	end    func()
	waited int

	// These belong to run.
	credentials *pki.Credentials
	failures    int // attempts in a row that did not outlive infancy
	crashes     int // those of them that may be the data's fault

	mu    sync.Mutex
	state state
}

// state is what a keeper and the monitors tell each other (see wire.Process and wire.Sentence).
type state struct {
	pid                       int
	life, exited, incarnation uint64
	damaged                   bool
	condemned, dismissed      uint64
	unconfined                []string

	// edition and cells are what the life began with. renewed is the last life whose turn came.
	edition  edition
	cells    int
	outdated bool
	renewed  uint64
}

func newKeeper(w *Warden, d *ward, n cluster.Node, programs Programs) (k *keeper, err error) {
	k = &keeper{
		warden: w, ward: d, node: n, ledgerline: programs.Ledgerline, folder: folder(DataDir(w.dir, d.name, n.ID)),
		log: d.log.With("node", n.ID), sentenced: make(chan struct{}, 1),
	}
	if k.program, err = programs.of(n); err != nil {
		return nil, err
	}
	k.state.life = k.folder.lastLife()
	k.credentials, k.state.incarnation, err = w.keyOf(n.Identity(d.name), k.hosts()...)
	return k, err
}

func (k *keeper) identity(incarnation uint64) pki.Node {
	return pki.Node{Cell: k.ward.name, ID: k.node.ID, Kind: string(k.node.Kind), Variant: k.node.Variant, Incarnation: incarnation}
}

func (k *keeper) read() state {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.state
}

// update changes the state, and has the monitors told at once.
func (k *keeper) update(change func(*state)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change(&k.state)
	signal(k.ward.changed)
}

func (k *keeper) describe() *wire.Process {
	s := k.read()
	return &wire.Process{
		Id: k.node.ID, Machine: k.node.Machine, Dir: string(k.folder), MetricsAddress: k.node.Metrics,
		Pid: uint32(s.pid), Life: s.life, Exited: s.exited, Incarnation: s.incarnation, Damaged: s.damaged,
		Site: k.ward.terms.Load().machine.Site, Cells: uint32(s.cells), Outdated: s.outdated, Unconfined: s.unconfined,
		KeySeries: s.edition.series.Newest, OldestSeries: s.edition.series.Oldest,
	}
}

func (k *keeper) sentence(condemned, dismissed uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if s := &k.state; condemned > s.condemned || dismissed > s.dismissed {
		s.condemned, s.dismissed = max(s.condemned, condemned), max(s.dismissed, dismissed)
		signal(k.sentenced)
	}
}

func (k *keeper) begin(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { k.run(ctx) })
	k.end = func() {
		cancel()
		running.Wait()
	}
}

func (k *keeper) run(ctx context.Context) {
	output := k.warden.openLog(k.ward.name, k.node.ID)
	defer output.Close()
	for ctx.Err() == nil {
		if err := k.live(ctx, output); err != nil {
			k.log.Error("cannot start the node", "error", err)
			k.failures++
		}
		if k.failures > 1 {
			select {
			case <-time.After(min(firstBackoff<<min(k.failures-2, 16), lastBackoff)):
			case <-k.sentenced:
			case <-ctx.Done():
			}
		}
	}
}

// live sees the node through one life. An error is the warden's own trouble,
// and says nothing about the node's data.
func (k *keeper) live(ctx context.Context, output io.Writer) error {
	if s := k.read(); s.condemned >= s.incarnation {
		if err := k.rebuild(s.condemned + 1); err != nil {
			return err
		}
	}
	s := k.read()
	life := max(s.life+1, s.dismissed+1, uint64(max(time.Now().UnixMilli(), 0)))
	if err := k.folder.prepare(life); err != nil {
		return err
	}
	terms := k.ward.terms.Load()
	if err := k.followRotation(terms.authority, s.incarnation); err != nil {
		return err
	}
	edition, err := k.edition(terms)
	if err != nil {
		return err
	}
	c, err := k.spawn(terms, life, output)
	if err != nil {
		return err
	}
	k.log.Info("started", "pid", c.process.Pid, "life", life, "incarnation", s.incarnation)
	k.update(func(s *state) {
		s.pid, s.life, s.edition, s.cells, s.outdated = c.process.Pid, life, edition, len(terms.directory), false
		s.unconfined = c.unconfined
	})

	reason := k.supervise(ctx, c, life)
	c.kill()
	if ctx.Err() != nil {
		return nil
	}
	k.log.Warn("ended", "life", life, "status", c.status, "reason", reason)
	return k.mourn(c, life, reason)
}

// rebuild wipes before it re-keys. If it is interrupted, the old incarnation
// is condemned still, and it happens again.
func (k *keeper) rebuild(incarnation uint64) error {
	k.log.Warn("wiping and re-keying", "incarnation", incarnation)
	if err := k.folder.wipe(); err != nil {
		return err
	}
	credentials, err := k.warden.rekey(k.warden.Authority(), k.identity(incarnation))
	if err != nil {
		return err
	}
	k.credentials, k.failures, k.crashes = credentials, 0, 0
	k.update(func(s *state) { s.incarnation, s.damaged = incarnation, false })
	return nil
}

// supervise returns why the life is over. The process may still be running.
func (k *keeper) supervise(ctx context.Context, c *child, life uint64) error {
	ctx, unwell := context.WithCancelCause(ctx)
	defer unwell(nil)
	go func() { unwell(watch(ctx, k.node.Metrics, k.folder, life)) }()
	go func() { unwell(police(ctx, c)) }()
	grown := time.After(infancy)
	for {
		if s := k.read(); s.condemned >= s.incarnation {
			return errors.New("the monitor condemned this incarnation")
		} else if s.dismissed >= life {
			return errors.New("the monitor dismissed this life")
		} else if s.renewed >= life {
			return errOutdated
		}
		select {
		case <-k.sentenced:
		case <-grown:
			k.failures, k.crashes = 0, 0
			k.update(func(s *state) { s.damaged = false })
		case <-c.dead:
			return errors.New("it exited")
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// mourn reports the end of a life. A node that was killed did not fail, unless
// it was for filling the disk.
func (k *keeper) mourn(c *child, life uint64, reason error) error {
	diskFailed := c.status.ExitCode() == process.ExitDiskFailed || errors.Is(reason, confine.ErrDiskShare)
	if !c.wasKilled() || diskFailed {
		k.failures++
		if !diskFailed || k.failures >= diskFailuresForDamage {
			k.crashes++
		}
	}
	damaged := c.status.ExitCode() == process.ExitDamaged
	k.update(func(s *state) {
		s.pid, s.exited = 0, life
		// Only the monitor knows whether the cell can spare an executor's data.
		s.damaged = s.damaged || k.node.Kind == node.Executor && (damaged || k.crashes >= crashesForDamage)
	})
	if damaged && k.node.Kind == node.Monitor {
		k.log.Warn("setting the damaged data aside")
		return k.folder.setAside()
	}
	return nil
}
