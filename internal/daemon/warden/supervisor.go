package warden

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/confine"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/process"
)

const (
	// minUptime is how long an instance must last to show that the node can start.
	minUptime = 5 * time.Second
	// An executor that crashes within minUptime so many times in a row is reported as damaged.
	crashesForDamage = 3
	// A failing disk often heals, and fails all its nodes at once. It counts only after so
	// many failures in a row, which take about a minute. So does one that the executor has hogged.
	diskFailuresForDamage = 35
	// Damage that the warden cannot find by reading may be met long after each start, as rarely as once in a pass of the audit.
	// It counts once so many instances that had lasted have crashed, with none between them that ran for steadyUptime and did not.
	relapsesForDamage = 5
	steadyUptime      = time.Hour
	// The first failure costs no wait. From the second on, the wait doubles.
	firstBackoff = 50 * time.Millisecond
	lastBackoff  = 2 * time.Second
)

// supervisor sees one node through its instances and incarnations, one process at a time.
type supervisor struct {
	warden *Warden
	group  *cellGroup
	node   cluster.Node
	// daemon is what is started, and program what an executor then becomes.
	daemon  string
	program programFile
	folder  folder
	log     *slog.Logger
	// newDirective holds a value when decommissioned, terminated or renewed has risen.
	newDirective chan struct{}
	// failed holds a value when an executor has failed since its folder was last inspected.
	failed chan struct{}

	// end returns once run has. It and waited, which counts the ticks of its turn, belong to the group.
	end    func()
	waited int

	// These belong to run.
	note        note
	record      instanceRecord // an executor's
	credentials *pki.Credentials
	failures    int // attempts in a row that did not outlive minUptime
	crashes     int // those of them that may be the data's fault
	relapses    int // instances that outlived it, and then failed on a disk that had room

	// moving is held while a store is being set aside, or one that was is being deleted.
	moving sync.Mutex
	// aside is what was found in the store that is set aside. It belongs to dispose.
	aside examined

	mu    sync.Mutex
	state state
}

// state is what a supervisor and the monitors tell each other (see wire.Process and wire.Directive).
type state struct {
	pid                           int
	instance, exited, incarnation uint64
	roomBytes                     *uint64 // nil until it has been gauged
	shortOfSpace                  bool
	nearlyFull, allButFull        bool
	// keepBytes is nil until the disk has been measured. Nothing is to be given up before that.
	keepBytes                  *uint64
	damaged                    bool
	decommissioned, terminated uint64
	unconfined                 []string
	setAside, waiting          string
	undeletable                string
	// badSectorIn is the last incarnation in whose folder one was found.
	badSectorIn uint64

	// build and cells are what the instance began with. renewed is the last instance whose turn came.
	build    build
	cells    int
	outdated bool
	renewed  uint64
	versions versions
	// lacksPermit says that the instance is a monitor's, and was told not to begin the cell.
	lacksPermit bool
}

func newSupervisor(w *Warden, g *cellGroup, n cluster.Node, programs Programs) (sv *supervisor, err error) {
	sv = &supervisor{
		warden: w, group: g, node: n, daemon: programs.Daemon, folder: folder(DataDir(w.dir, g.name, n.ID)),
		log: g.log.With("node", n.ID), newDirective: make(chan struct{}, 1), failed: make(chan struct{}, 1),
	}
	if sv.program.path, err = programs.of(n); err != nil {
		return nil, err
	}
	if n.Kind == node.Executor {
		sv.record, err = readInstanceRecord(sv.recordPath())
		if err != nil {
			return nil, err
		}
		sv.state.instance = cmp.Or(sv.record.Instance, sv.folder.plausibleInstance())
	} else {
		sv.state.instance = sv.folder.lastInstance()
	}
	// A crash may have come between setting a store aside and making the next key.
	sv.state.decommissioned = sv.folder.oldStore().incarnation
	identity := n.Identity(g.name)
	identity.Incarnation = leastIncarnation(w.dir, w.Authority().Trust(), identity)
	sv.credentials, sv.state.incarnation, err = w.keyOf(identity, sv.hosts()...)
	return sv, err
}

func (sv *supervisor) identity(incarnation uint64) pki.Node {
	return pki.Node{Cell: sv.group.name, ID: sv.node.ID, Kind: string(sv.node.Kind), Variant: sv.node.Variant, Incarnation: incarnation}
}

func (sv *supervisor) read() state {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	return sv.state
}

// update changes the state, and has the monitors told at once.
func (sv *supervisor) update(change func(*state)) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	change(&sv.state)
	signal(sv.group.changed)
}

func (sv *supervisor) describe() *wire.Process {
	s := sv.read()
	series := s.build.series
	if s.pid == 0 {
		// It holds no key now, and will be given one of these. So no executor can hold a rotation up by staying down.
		series = sv.group.config.Load().authority.Trust().Series
	}
	return &wire.Process{
		Id: sv.node.ID, Machine: sv.node.Machine, Dir: string(sv.folder), MetricsAddress: sv.node.Metrics,
		Pid: uint32(s.pid), Instance: s.instance, Exited: s.exited, Incarnation: s.incarnation, Damaged: s.damaged,
		Site: sv.group.config.Load().machine.Site, Cells: uint32(s.cells), Outdated: s.outdated, Unconfined: s.unconfined,
		SetAside: s.setAside, Waiting: s.waiting, ShortOfSpace: s.shortOfSpace, NearlyFull: s.nearlyFull, AllButFull: s.allButFull, RoomBytes: s.roomBytes,
		KeepBytes: cmp.Or(s.keepBytes, new(uint64(maxKeepBytes))),
		KeySeries: series.Newest, OldestSeries: series.Oldest, FoundingUnnoted: sv.group.founding.unnoted(),
		Release: s.build.program.stamp.Name, NewestRules: uint32(s.attestedRules()), Unfit: s.versions.unfit(),
		LogFormat: wal.Format, BadSector: s.hasBadSector(), Undeletable: s.undeletable, FormerStore: sv.formerStore(),
	}
}

func (sv *supervisor) obey(decommissioned, terminated uint64) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if layout.HasLeft(sv.state.incarnation, decommissioned) {
		return
	}
	if s := &sv.state; decommissioned > s.decommissioned || terminated > s.terminated {
		s.decommissioned, s.terminated = max(s.decommissioned, decommissioned), max(s.terminated, terminated)
		signal(sv.newDirective)
	}
}

func (sv *supervisor) begin(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { sv.run(ctx) })
	if sv.node.Kind == node.Executor {
		running.Go(func() { sv.dispose(ctx) })
		running.Go(func() { sv.allot(ctx) })
		running.Go(func() { sv.inspect(ctx) })
	}
	if sv.node.Kind != node.Gateway {
		running.Go(func() { sv.gauge(ctx) })
	}
	sv.end = func() {
		cancel()
		running.Wait()
	}
}

func (sv *supervisor) run(ctx context.Context) {
	output := sv.warden.openLog(sv.group.name, sv.node.ID)
	defer output.Close()
	if err := sv.takeNoteOver(); err != nil {
		sv.log.Warn("cannot go on with the last warden's note", "error", err)
	}
	defer sv.handNoteOver()
	for ctx.Err() == nil {
		if err := sv.live(ctx, output); err != nil && ctx.Err() == nil {
			sv.log.Error("cannot start the node", "error", err)
			sv.recordFailedStart(ctx, err)
		}
		sv.leaveBadSectors(ctx)
		sv.awaitSuccessor(ctx)
		if sv.failures > 1 {
			select {
			case <-time.After(min(firstBackoff<<min(sv.failures-2, 16), lastBackoff)):
			case <-sv.newDirective:
			case <-ctx.Done():
			}
		}
	}
}

// live sees the node through one instance. An error means that the instance did not begin.
func (sv *supervisor) live(ctx context.Context, output io.Writer) error {
	if err := sv.leaveFormerLife(ctx); err != nil {
		return err
	}
	if s := sv.read(); s.decommissioned >= s.incarnation {
		if err := sv.rebuild(ctx, s.incarnation); err != nil {
			return err
		}
	}
	s := sv.read()
	instance := max(s.instance+1, s.terminated+1, uint64(max(time.Now().UnixMilli(), 0)))
	previous := LastRun(string(sv.folder))
	if err := sv.folder.prepare(ctx, instance); err != nil {
		return err
	}
	if sv.node.Kind != node.Executor {
		sv.folder.syncInstance()
	}
	config := sv.group.config.Load()
	if err := sv.followRotation(config.authority, s.incarnation); err != nil {
		return err
	}
	sv.labelFolder(ctx)
	build, err := sv.build(config)
	if err != nil {
		return err
	}
	if err := build.program.check(s.versions.rules); err != nil {
		return err
	}
	if sv.record.Known == "" && !sv.folder.hasData() {
		sv.record.Known = build.program.edition()
	}
	c, err := sv.spawn(ctx, config, build.program, previous, instance, output)
	if err != nil {
		return err
	}
	sv.log.Info("started", "pid", c.process.Pid, "instance", instance, "incarnation", s.incarnation)
	sv.update(func(s *state) {
		s.pid, s.instance, s.build, s.cells, s.outdated = c.process.Pid, instance, build, len(config.directory), false
		s.unconfined = c.unconfined
	})

	began := time.Now()
	reason := sv.supervise(ctx, c, instance)
	c.uptime = time.Since(began)
	if reason == errOutdated && sv.node.Kind == node.Gateway {
		c.askToEnd(ctx)
	}
	c.kill()
	if ctx.Err() != nil {
		return nil
	}
	sv.log.Warn("ended", "instance", instance, "status", c.status, "reason", reason)
	return sv.recordExit(ctx, c, instance, reason)
}

// rebuild empties the folder before it re-keys. If it is interrupted, the old
// incarnation is decommissioned still, and it happens again.
func (sv *supervisor) rebuild(ctx context.Context, old uint64) error {
	err := sv.vacate(ctx, old)
	if err != nil {
		return err
	}
	incarnation := sv.read().decommissioned + 1
	sv.log.Warn("re-keying in an empty folder", "incarnation", incarnation)
	credentials, err := sv.warden.rekey(sv.warden.Authority(), sv.identity(incarnation))
	if err != nil {
		return err
	}
	sv.credentials, sv.failures, sv.crashes, sv.relapses = credentials, 0, 0, 0
	sv.update(func(s *state) { s.incarnation, s.damaged = incarnation, false })
	return nil
}

// supervise returns why the instance is over. The process may still be running.
func (sv *supervisor) supervise(ctx context.Context, c *child, instance uint64) error {
	ctx, unwell := context.WithCancelCause(ctx)
	defer unwell(nil)
	go func() { unwell(watch(ctx, sv.node.Metrics, sv.folder, instance)) }()
	go func() { unwell(police(ctx, c)) }()
	go func() { unwell(survey(ctx, c)) }()
	grown := time.After(minUptime)
	for {
		if s := sv.read(); s.decommissioned >= s.incarnation {
			return errors.New("the monitor decommissioned this incarnation")
		} else if s.terminated >= instance {
			return errors.New("the monitor terminated this instance")
		} else if s.renewed >= instance {
			return errOutdated
		}
		select {
		case <-sv.newDirective:
		case <-grown:
			sv.recordLasting()
		case <-c.dead:
			return errors.New("it exited")
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// recordLasting is called when an instance has outlived minUptime.
func (sv *supervisor) recordLasting() {
	sv.failures, sv.crashes = 0, 0
	sv.update(func(s *state) {
		s.damaged = false
		s.versions.stopped = program{}
	})
	sv.recordKnown()
}

// recordFailedStart takes a failure for the warden's own trouble, which says nothing about the
// node's data, unless an executor has left its folder so that no instance can begin there.
func (sv *supervisor) recordFailedStart(ctx context.Context, err error) {
	sv.failures++
	if sv.node.Kind != node.Executor {
		return
	}
	if disk.IsUnreadable(err) || errors.Is(err, confine.ErrNotHandedOver) {
		signal(sv.failed)
	}
	lasts := sv.failures >= diskFailuresForDamage
	if errors.Is(err, osdisk.ErrOvergrown) || lasts && (errors.Is(err, confine.ErrNotHandedOver) || confine.FillsDisk(string(sv.folder))) && !sv.onlyLacksRoom(ctx) {
		sv.update(func(s *state) { s.damaged = true })
	}
}

// recordRelapse counts only the ends that an executor brings about itself. A disk that fails a write once in a long while is forgiven.
func (sv *supervisor) recordRelapse(ctx context.Context, c *child) {
	crashed := c.status.ExitCode() == process.ExitFailed || c.status.ExitCode() == process.ExitPanicked
	if c.uptime >= steadyUptime && !crashed {
		sv.relapses = 0
	}
	failed := crashed || c.status.ExitCode() == process.ExitDiskFailed
	if sv.node.Kind != node.Executor || c.uptime < minUptime || !failed || sv.folder.isFull() || sv.onlyLacksRoom(ctx) {
		return
	}
	sv.relapses++
	if sv.relapses >= relapsesForDamage {
		// It is treated as one that cannot start. The wait before its next start lets the monitor see that it is down.
		sv.failures, sv.crashes = diskFailuresForDamage, crashesForDamage
	}
}

// recordExit reports the end of an instance. A node that was killed did not fail, unless
// it was for filling the disk.
func (sv *supervisor) recordExit(ctx context.Context, c *child, instance uint64, reason error) error {
	sv.recordRelapse(ctx, c)
	diskFailed := c.status.ExitCode() == process.ExitDiskFailed || errors.Is(reason, confine.ErrDiskShare)
	if c.status.ExitCode() == process.ExitForeign {
		// However often that happens, it says nothing against the data.
		sv.failures++
		sv.update(func(s *state) { s.versions.stopped = s.build.program })
	} else if c.status.ExitCode() == process.ExitDumped && !diskFailed {
		sv.failures++ // only for the wait before the next start
	} else if !c.wasKilled() || diskFailed {
		sv.failures++
		signal(sv.failed)
		// An engine may hide the system's error, or panic on it.
		if !diskFailed && !sv.folder.isFull() || sv.failures >= diskFailuresForDamage && !sv.onlyLacksRoom(ctx) {
			sv.crashes++
		}
	}
	damaged := c.status.ExitCode() == process.ExitDamaged
	keepsCrashing := sv.node.Kind == node.Executor && sv.crashes >= crashesForDamage
	isTheDisks := c.status.ExitCode() == process.ExitDiskFailed || sv.read().hasBadSector()
	if keepsCrashing && !isTheDisks && sv.read().build.program.edition() != sv.record.Known {
		// A bad upgrade would otherwise decommission every store that it reaches.
		keepsCrashing = false
		sv.crashes = 0
		sv.update(func(s *state) { s.versions.stopped = s.build.program })
	}
	sv.update(func(s *state) {
		s.pid, s.exited = 0, instance
		// Only the monitor knows whether the cell can spare an executor's data.
		s.damaged = s.damaged || keepsCrashing || sv.node.Kind == node.Executor && damaged
	})
	if damaged && sv.node.Kind == node.Monitor {
		sv.log.Warn("setting the damaged data aside")
		return sv.folder.setAside()
	}
	return nil
}
