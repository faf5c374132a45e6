// Package cell runs a cell for the lab and the tests. It starts one with
// "ledgerline up", or deploys one to machines that are loopback addresses. It
// watches the cell's status, does faults to its processes and its machines, and
// accounts for the ejections that follow.
//
// It knows the service only from outside: by its commands, their JSON and
// the layout that they write, and through the orders that the programs built with the tag "faults" obey.
package cell

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/client"
	"ledgerline/internal/fault/control"
	"ledgerline/internal/tools/deploy"
)

// Options describe a local cell.
type Options struct {
	// Dir is an empty folder, which the caller removes after Stop.
	Dir string
	// Programs is the folder of the "faults" builds. If empty, FindPrograms says.
	Programs string
	// Machines is how many machines, named a, b, c and so on, "ledgerline deploy"
	// places the cell on. If it is 0, "ledgerline up" runs it on one, named local.
	Machines int
	// Part, if set, is the one machine to run, of the cell in the folder Deployment,
	// which "ledgerline deploy" has written. Other labs run the others.
	Part, Deployment string
	// WholeBy, if set, is when Start stops waiting for the last nodes, so that one slow standby cannot spoil a run of many machines.
	WholeBy time.Time
	// Settings begin a deployment's cluster file, such as "standbys = 0".
	Settings string
	// Backup, if given, is a file that the cluster is imported from. Without Machines or Part, the import is given Args too.
	Backup string
	// Args go to "ledgerline up", such as "--standbys", "0", or to each "ledgerline warden".
	Args []string
	// Seed picks the targets of faults.
	Seed int64
	// Volumes gives every machine a file system of its own, which PowerLoss needs,
	// and under "up" every node too. Where that is not allowed, Start fails with ErrNoVolumes.
	Volumes bool
	// Progress, unless nil, is told of each fault and ejection in a line.
	Progress io.Writer
}

// Cell is a running cell. Its methods may be called at the same time, except
// that nothing may follow Stop.
type Cell struct {
	options  Options
	config   string
	board    *control.Board   // nil if the cell is somebody else's
	watchers []*client.Client // one for each gateway
	asking   []atomic.Bool    // by watcher: askAll awaits its answer
	// glances says that only the first cell is asked, and seldom, except while awaiting is above 0.
	glances  bool
	awaiting atomic.Int32
	machines []*machine
	volumes  []*volume
	faultLog *os.File // nil if the cell is somebody else's

	// hardware is held to change a disk or to switch a machine, and is taken before mu.
	// Each stop of a Slow holds it for reading, so that it continues no process in such a change.
	hardware sync.RWMutex

	ctx        context.Context // ends with Stop
	cancel     context.CancelFunc
	background sync.WaitGroup

	mu     sync.Mutex
	random *rand.Rand
	status Status
	heard  time.Time // when status was asked for
	health string    // as last recorded
	book   book
	// recording is nil unless every status is to be kept for Judge.
	recording *Recording
	orders    []control.Order
	failed    error // what went wrong in the background
}

func newCell(options Options, config string) *Cell {
	c := &Cell{options: options, config: config, glances: options.Part != "", random: rand.New(rand.NewPCG(uint64(options.Seed), 0))}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Start starts a cell and returns once it is ready.
func Start(ctx context.Context, options Options) (_ *Cell, err error) {
	if options.Programs == "" {
		if options.Programs, err = FindPrograms(); err != nil {
			return nil, err
		}
	}
	// The nodes are told of the folder, and each runs in another.
	if options.Dir, err = filepath.Abs(options.Dir); err != nil {
		return nil, err
	}
	c := newCell(options, filepath.Join(options.Dir, "cell", "client.toml"))
	if options.Part != "" {
		c.config = deploy.Folder(options.Deployment).ClientConfig()
	}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cell) start(ctx context.Context) (err error) {
	if c.board, err = control.Open(c.options.Dir); err != nil {
		return err
	}
	err = os.MkdirAll(Logs(c.options.Dir), 0o755)
	if err != nil {
		return err
	}
	c.faultLog, err = appendTo(filepath.Join(Logs(c.options.Dir), "faults.log"))
	if err != nil {
		return err
	}
	c.record("the seed is %d", c.options.Seed)
	err = c.layOut()
	if err != nil {
		return err
	}
	err = c.launch(ctx)
	if err != nil {
		return err
	}
	err = c.watch(ctx)
	if err != nil || !c.options.Volumes || c.deployed() {
		return err
	}
	return c.moveToVolumes(ctx)
}

func appendTo(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// Observe watches a cell that somebody else runs. It can do no faults to it,
// and knows of none, so its account calls every ejection false. Judge can excuse them.
func Observe(ctx context.Context, config string, progress io.Writer) (*Cell, error) {
	return newCell(Options{Progress: progress}, config).observe(ctx)
}

// Glance is like Observe, for a caller that needs no account.
func Glance(ctx context.Context, config string) (*Cell, error) {
	c := newCell(Options{}, config)
	c.glances = true
	return c.observe(ctx)
}

func (c *Cell) observe(ctx context.Context) (*Cell, error) {
	c.book.foreignClock = true
	if err := c.watch(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// ExcuseEjections is for a caller that does faults by other means, and judges the ejections itself.
func (c *Cell) ExcuseEjections() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.book.excused = true
}

// Config is the path of the clients' configuration.
func (c *Cell) Config() string { return c.config }

// Stop ends the watching and, if Start made the cell, every process of it.
func (c *Cell) Stop() error {
	c.cancel()
	c.background.Wait()
	for _, watcher := range c.watchers {
		watcher.Close()
	}
	errs := []error{c.failed}
	for _, m := range c.machines {
		if m.warden != nil {
			errs = append(errs, m.warden.stop())
		}
	}
	if c.faultLog != nil {
		c.record("the last status was: %v", c.status)
		errs = append(errs, c.faultLog.Close())
	}
	errs = append(errs, c.unmountVolumes())
	if c.board != nil {
		errs = append(errs, c.board.Close())
	}
	return errors.Join(errs...)
}

// FindPrograms returns the folder of the "faults" builds: that which "make
// build" puts beside the running program.
func FindPrograms() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	dir := filepath.Dir(self)
	if filepath.Base(dir) != "faults" {
		dir = filepath.Join(dir, "faults")
	}
	if _, err := os.Stat(filepath.Join(dir, "ledgerline")); err != nil {
		return "", fmt.Errorf("faults need the test builds, which no release has, so run make build in a clone and use its bin/: %w", err)
	}
	return dir, nil
}

// say tells of something as it happens, and records it.
func (c *Cell) say(format string, args ...any) {
	c.record(format, args...)
	if c.options.Progress != nil {
		printLine(c.options.Progress, format, args...)
	}
}

// record adds a line to faults.log.
func (c *Cell) record(format string, args ...any) {
	if c.faultLog != nil {
		printLine(c.faultLog, format, args...)
	}
}

func printLine(to io.Writer, format string, args ...any) {
	fmt.Fprintf(to, time.Now().Format("15:04:05.000 ")+format+"\n", args...)
}

func (c *Cell) fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failed = cmp.Or(c.failed, err)
}

// sleep reports whether the whole time passed.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
