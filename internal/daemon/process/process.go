// Package process runs one node as a process that a warden started: it gives
// the node's actor the real network, clock, disk and randomness.
//
// A node has no orderly way to stop. It must survive being killed at any
// moment, so that is how it always ends.
package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/link"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/release"
)

// Config is what a warden writes, as JSON, to a node's standard input. With
// the sockets that it inherits and its standard error, which the warden keeps
// as its log, a node needs to open nothing outside its data folder. A new value
// of Nodes follows it whenever the layout changes.
type Config struct {
	// Version is that of Config and of the descriptors below: the newest that both sides have.
	Version     release.ConfigVersion
	Cell        node.Cell
	Nodes       []link.Address
	Credentials *pki.Credentials
	Instance    uint64 `json:"Life"` // every release knows it by this name
	Dir         string
	// PreviousInstance is the one for which Dir was last prepared before this, or 0 if that is not known.
	PreviousInstance uint64
	// PreviousNotedAt is as in highwater.LastRun.
	PreviousNotedAt time.Time
	// MemoryBytes bounds an executor's process. It is 0 for other nodes.
	MemoryBytes int64
	// Cells is what a gateway tells its clients of the cluster (api.CellsHeader).
	Cells []string
	// Note says that a monitor inherits its warden's note.
	Note bool
}

// Directory gives a running gateway a new value of Config.Cells, before each new value of Nodes.
type Directory struct{ Cells []string }

// The descriptors that a node inherits.
const (
	_         = 3 + iota // the warden's lock, which an executor is not given
	linksFD              // listens for other nodes
	metricsFD            // listens for HTTP
	clientsFD            // listens for clients; gateways only

	noteFD = clientsFD // the warden's note; monitors only
)

const (
	// ExitFailed is the status of a node that ended with any other error, and ExitPanicked the one that Go gives.
	ExitFailed   = 1
	ExitPanicked = 2
	// ExitDumped is that of a node that was asked for its stacks, and so did not fail.
	ExitDumped = 3
	// ExitDamaged is the status of a node that ended with node.ErrDamaged.
	ExitDamaged = 65
	// ExitDiskFailed is that of a node whose disk was full or failing, which says nothing of its data.
	ExitDiskFailed = 74
	// ExitForeign is that of a node that ended with node.ErrForeign, whose data is as sound as it was.
	ExitForeign = 78
)

// Kit is what an actor is made from.
type Kit struct {
	Config *Config
	Env    node.Env
	// Post makes a function one of the actor's events. Any goroutine but the
	// actor's own may call it, and waits while too many are queued.
	Post func(func())
	// Loop is Post in two halves, for a goroutine that has the time to run the actor itself.
	Loop interface {
		Queue(event func())
		Serve()
	}
	// Mux is the node's loopback HTTP endpoint.
	Mux *http.ServeMux

	// Open is an executor's variant.
	Open variant.Open
	// Note is what a monitor's warden keeps for it between its instances, or nil.
	Note interface {
		io.ReaderAt
		io.WriterAt
	}
	// Clients is a gateway's public side.
	Clients net.Listener
	// Directories yields a gateway each later value of Config.Cells.
	Directories <-chan []string
}

// Build makes a node's actor.
type Build func(*Kit) (node.Actor, error)

// assemble is the one seam for test builds. A file with the tag "faults"
// replaces it with a function that wraps the kit's Env and Open, calls build,
// and wraps the actor.
var assemble = func(kit *Kit, build Build) (node.Actor, error) { return build(kit) }

// Main runs a monitor or a gateway, and never returns.
func Main(build Build) { exit(run(new(Kit), build)) }

func exit(err error) {
	slog.Error("the node ends", "error", err)
	if errors.Is(err, node.ErrForeign) {
		os.Exit(ExitForeign)
	}
	if errors.Is(err, node.ErrDamaged) {
		os.Exit(ExitDamaged)
	}
	if disk.IsUnreadable(err) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		os.Exit(ExitDiskFailed)
	}
	os.Exit(ExitFailed)
}

// dumpWhenAsked does what Go does on these signals, but with a status that the warden can tell from a panic's.
func dumpWhenAsked() {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGQUIT, syscall.SIGABRT)
	go func() {
		slog.Warn("the node ends", "signal", <-asked)
		_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 2) // there is nowhere else to say so
		os.Exit(ExitDumped)
	}()
}

func run(kit *Kit, build Build) error {
	signal.Ignore(os.Interrupt) // a terminal sends it to every node, but it is meant for the warden
	signal.Reset(syscall.SIGTERM)
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	dumpWhenAsked()

	links, linksErr := inherit(linksFD)
	metrics, metricsErr := inherit(metricsFD)
	if errors.Join(linksErr, metricsErr) != nil {
		return errors.New("a node must be started by a warden: see `ledgerline up`")
	}
	config, orders := new(Config), json.NewDecoder(os.Stdin)
	if err := orders.Decode(config); err != nil {
		return fmt.Errorf("reading the warden's configuration: %w", err)
	}
	own := release.Own()
	if !own.Configs.Has(config.Version) {
		return fmt.Errorf("%w: the warden wrote configuration %d, and this program reads %v", node.ErrForeign, config.Version, own.Configs)
	}
	limitThreads()
	tuneCollector(config.MemoryBytes)

	// An earlier instance may have ended between making a file and syncing its folder.
	if err := osdisk.Dir(config.Dir).SyncNames(); err != nil {
		return err
	}

	mesh, err := link.Start(context.Background(), config.Credentials, links, config.Nodes, slog.Default())
	if err != nil {
		return err
	}
	self := mesh.Self()
	slog.Info("the node starts", "id", self.ID, "incarnation", self.Incarnation, "instance", config.Instance, "pid", os.Getpid(), "release", own.Name)
	if self.Kind == node.Gateway {
		if kit.Clients, err = inherit(clientsFD); err != nil {
			return err
		}
	}
	if config.Note {
		kit.Note = os.NewFile(noteFD, "the warden's note")
	}
	loop := newLoop(mesh)
	loop.slack = self.Kind != node.Executor && slowMonitorThread()
	kit.Config, kit.Post, kit.Mux = config, loop.post, newMux(loop)
	kit.Loop = loop
	kit.Env = newEnv(loop, config.Instance, config.Credentials.Key, folderOf(config, self))
	go func() { loop.fail(serveHTTP(metrics, kit.Mux)) }()
	directories := make(chan []string, 1)
	kit.Directories = directories
	go followLayout(orders, directories, func(nodes []link.Address) { loop.post(func() { mesh.Update(nodes) }) })

	actor, err := assemble(kit, metered(build, loop.overheard))
	if err != nil {
		return err
	}
	if self.Kind != node.Executor {
		askForShortSlices()
		go fitThreads(self.Kind)
	}
	return loop.run(actor)
}

func followLayout(orders *json.Decoder, directories chan<- []string, update func([]link.Address)) {
	for {
		var order json.RawMessage
		if orders.Decode(&order) != nil {
			return
		}
		var nodes []link.Address
		var directory Directory
		if json.Unmarshal(order, &nodes) == nil {
			update(nodes)
		} else if json.Unmarshal(order, &directory) == nil {
			directories <- directory.Cells
		}
	}
}

func inherit(fd uintptr) (net.Listener, error) {
	file := os.NewFile(fd, "inherited socket")
	listener, err := net.FileListener(file)
	if err != nil {
		return nil, err
	}
	return newPatientListener(listener), file.Close()
}
