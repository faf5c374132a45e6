// Package node is the shape that monitors, executors and gateways share. Each
// is an Actor: it reacts to one event at a time, and reaches the network, the
// clock, the disk and randomness only through its Env. A process gives it the
// real ones; the simulator gives it ones that a seed replays.
package node

import (
	"errors"
	"log/slog"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// Tick is how often an actor's Tick is called.
const Tick = 5 * time.Millisecond

// Kind is what a node does.
type Kind string

// The kinds of node.
const (
	Monitor  Kind = "monitor"
	Gateway  Kind = "gateway"
	Executor Kind = "executor"
	Warden   Kind = "warden"
)

// Peer is a node's identity, as its certificate states it.
type Peer struct {
	ID      string // such as "m1", "g2", "e7" or "w1"; unique in its cell
	Kind    Kind
	Variant string // executors only
	// Incarnation rises, from 1, each time the node is wiped or moved. A rotation of keys keeps it.
	Incarnation uint64
	Key         Key
	Certificate []byte // DER, followed by its deputy's if it has one
	// Unplaced says that the peer called, and that nobody has answered at its address. So it may be a twin.
	Unplaced bool
	// LastRules, unless 0, are the newest that its release has. They are set if its gateways would serve a cell of newer ones.
	LastRules meta.Rules
}

// Cell is what every node knows of its cell from the start.
type Cell struct {
	Name      string
	Monitors  []string // three to five; the order fixes their Raft IDs
	Gateways  []string
	Executors []Member
	// MonitorMachines names each monitor's machine.
	MonitorMachines map[string]string
	// MonitorMoves has each monitor's generation, for a recovery. A monitor that runs goes by its log.
	MonitorMoves map[string]uint64
	// RatedLoad is the operations a second that the slowest seat cannot throttle.
	RatedLoad int
	// RotateEvery is the mean time between rotations; 0 turns them off.
	RotateEvery time.Duration
	// RangeBytes is the size of a resync's ranges, and 0 for the usual one. The
	// simulator makes it tiny, so that a small state travels in many pieces.
	RangeBytes int
	// MaxUntrimmed is how many checkpoints fill a log that cannot be trimmed, and 0 for
	// the usual number. The simulator makes it small, since that takes hours to reach.
	MaxUntrimmed uint64
	// MemoryBytes is what an executor may use, or 0 for any amount. Its process sets that.
	MemoryBytes int64 `json:"-"`
	// Imported says that the cell began from a backup, at ImportedCheckpoint.
	Imported bool
	// MayNeedMigration says that a release which does not name the rules of its seeds made that import.
	MayNeedMigration bool
	// ImportedAt is when the cluster was imported, in seconds since 1970, or 0. It is set also in a cell that the backup lacked.
	ImportedAt int64
	// FirstLeaseMillis is the lease time of the backup, by which its vaults tell the age of their files.
	FirstLeaseMillis uint64
	// Added says that the cell joined a cluster that had begun, and so must copy its revocations before it serves.
	Added bool
	// Founded tells a monitor that the cell may have begun already, so that empty logs mean a loss.
	Founded bool
	// ForwardTo tells a monitor that another's log needs no rules older than these. If its own does, that is only a stale copy.
	ForwardTo meta.Rules
	// NotesFounding tells a monitor that wardens will say when they have noted the cell's beginning.
	NotesFounding bool
	// RecoveredAt tells a monitor of the cell's last recovery, which its own disk may have forgotten. It is 0 if none is known.
	RecoveredAt uint64
	// Life tells a monitor of the latest life of the cell that is known to have committed, as wire.Life.At.
	Life uint64
	// BeginsAt tells a monitor the least term in which the cell may begin empty, so that it follows every former life.
	// It is 0 unless the cell may have had one.
	BeginsAt uint64
	// LayoutSerial is that of the layout which all this is from. A monitor keeps its Cell up to date with later ones.
	LayoutSerial uint64
	// Authority lets a monitor check the signature of a layout.
	Authority Key `json:"-"`
}

// ImportedCheckpoint is the first of a cell that began from a backup. An empty
// store is at checkpoint 0, and so far behind that it can only resync.
const ImportedCheckpoint = 1_000_000

// Member is an executor's place in the cell, which outlasts its incarnations.
type Member struct {
	ID      string
	Variant string
	// Machine is where the layout had it when this node started.
	Machine string
}

// Actor is a node's logic. Its methods are called one at a time, and never block.
type Actor interface {
	// Receive handles a message that passed Admit. The actor may keep it.
	Receive(from *Peer, m *wire.Message)
	// Link says that the link to a peer came up or went down. Messages are lost
	// only while a link is down or when it goes down, and none from an old link
	// follows news of a new one.
	Link(peer *Peer, up bool)
	// Tick is called once every Tick at most. Ticks missed in a stall are not
	// made up, so time counted in ticks skips the node's own stalls.
	Tick()
	// Flush is called after each burst of events. What an actor holds back
	// until then is batched under load, and never waits when it is alone.
	Flush()
}

// Env is an actor's world. Now, Sign, Disk, Self and Log may be used by jobs;
// the rest only by the actor itself.
type Env interface {
	Self() *Peer
	// Instance is the number that the warden gave this start of the node.
	Instance() uint64
	// Now is the monotonic clock, and Wall the time of day. Either may be wrong.
	Now() time.Duration
	Wall() time.Time
	// Slept is how long the machine has been suspended in this instance, which Now leaves out.
	Slept() time.Duration
	// Boot names this start of the machine, or is empty, and says how long after it this instance began.
	Boot() (name string, startedAt time.Duration)
	// Missed is how many ticks were left out just before the latest.
	Missed() Ticks
	Random(p []byte)
	Sign(message []byte) []byte
	// Send queues a message, which must not be changed afterwards. If the link
	// is down it is dropped; if the queue is full the link goes down.
	Send(to string, m *wire.Message)
	Disk() disk.FS
	NewWorker(name string) Worker
	// Fail ends the node. No further event reaches the actor.
	Fail(err error)
	Log() *slog.Logger
}

// Worker runs jobs that block or take long, in order, apart from the actor.
// The actor bounds how many it queues.
type Worker interface {
	// Do queues a job. If it fails, so does the node. Otherwise done, unless
	// nil, is then called as one of the actor's events.
	Do(job func() error, done func())
}

// ErrDamaged, wrapped in the error that ends a node, says that it cannot run on
// the data in its folder.
var ErrDamaged = errors.New("the node's data is damaged")

// ErrForeign, wrapped in the error that ends a node, says that it has met a format
// or rules that belong to another release. Nothing is wrong with its data.
var ErrForeign = errors.New("this is the work of another release")
