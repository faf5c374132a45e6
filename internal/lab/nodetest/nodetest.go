// Package nodetest is a world for one actor, in which a test decides when each
// message, tick and job happens. The simulator draws those from a seed instead.
package nodetest

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/simdisk"
)

// segmentBytes is small, so that short logs are trimmed and their files reused.
const segmentBytes = 512

// Env is one instance of a node. Nothing in it moves unless the test moves it.
type Env struct {
	// Clock is the monotonic clock, which the time of day follows.
	Clock time.Duration
	// Suspended moves Slept and Wall, and WallStep only Wall.
	Suspended, WallStep time.Duration
	// BootName names the start of the machine. Clock runs on from one instance to the next.
	BootName string
	// OnSend, unless nil, sees each message at the moment that it is sent.
	OnSend func(Letter)
	// OnFail, unless nil, takes the error that ends the node, which otherwise fails the test.
	OnFail func(error)

	t        testing.TB
	self     *node.Peer
	instance uint64
	folder   *simdisk.Disk
	random   *rand.ChaCha8
	sent     []Letter
	// jobs are those of all workers, in the order in which they were queued.
	jobs []job
}

// Letter is a message that the actor has sent.
type Letter struct {
	To string
	*wire.Message
}

type job struct {
	do   func() error
	done func()
}

// New returns the first instance of a node, with an empty disk.
func New(t testing.TB, self *node.Peer) *Env { return begin(t, self, 1, simdisk.New(segmentBytes)) }

func begin(t testing.TB, self *node.Peer, instance uint64, folder *simdisk.Disk) *Env {
	seed := wire.Hash([]byte(self.ID), wire.Number(instance))
	return &Env{t: t, self: self, instance: instance, folder: folder, random: rand.NewChaCha8(seed)}
}

// AfterPowerCut returns the instance that would follow a power cut now, with only
// what has been synced. The present instance is not disturbed.
func (e *Env) AfterPowerCut() *Env {
	next := begin(e.t, e.self, e.instance+1, e.folder.Backup())
	next.Clock = e.Clock
	next.BootName = e.BootName
	next.WallStep = e.WallStep + e.Suspended
	return next
}

// RunJob runs the oldest job and its completion, and reports whether there was one.
func (e *Env) RunJob() bool {
	if len(e.jobs) == 0 {
		return false
	}
	next := e.jobs[0]
	e.jobs = e.jobs[1:]
	err := next.do()
	if err != nil {
		e.Fail(err)
	}
	if next.done != nil {
		next.done()
	}
	return true
}

// TakeSent returns the messages that were sent since the last call.
func (e *Env) TakeSent() []Letter {
	sent := e.sent
	e.sent = nil
	return sent
}

// Peer returns the first incarnation of a node. An executor's variant is the first letter of its ID.
func Peer(id string, kind node.Kind) *node.Peer {
	peer := &node.Peer{ID: id, Kind: kind, Incarnation: 1, Key: key(id)}
	if kind == node.Executor {
		peer.Variant = id[:1]
	}
	return peer
}

// key signs a message by putting its own name in front.
type key string

func (k key) Verify(message, signature []byte) bool {
	return string(signature) == string(k)+string(message)
}

// Self implements node.Env.
func (e *Env) Self() *node.Peer { return e.self }

// Instance implements node.Env.
func (e *Env) Instance() uint64 { return e.instance }

// Now implements node.Env.
func (e *Env) Now() time.Duration { return e.Clock }

// Wall implements node.Env.
func (e *Env) Wall() time.Time {
	return time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC).Add(e.Clock + e.Suspended + e.WallStep)
}

// Slept implements node.Env.
func (e *Env) Slept() time.Duration { return e.Suspended }

// Boot implements node.Env.
func (e *Env) Boot() (string, time.Duration) { return e.BootName, 0 }

// Missed implements node.Env.
func (e *Env) Missed() node.Ticks { return 0 }

// Random implements node.Env.
func (e *Env) Random(p []byte) { _, _ = e.random.Read(p) }

// Sign implements node.Env.
func (e *Env) Sign(message []byte) []byte { return slices.Concat([]byte(e.self.ID), message) }

// Send implements node.Env.
func (e *Env) Send(to string, m *wire.Message) {
	e.sent = append(e.sent, Letter{to, m})
	if e.OnSend != nil {
		e.OnSend(Letter{to, m})
	}
}

// Disk implements node.Env.
func (e *Env) Disk() disk.FS { return e.folder }

// NewWorker implements node.Env.
func (e *Env) NewWorker(string) node.Worker { return e }

// Do implements node.Worker.
func (e *Env) Do(do func() error, done func()) { e.jobs = append(e.jobs, job{do, done}) }

// Fail implements node.Env. It ends the test.
func (e *Env) Fail(err error) {
	if e.OnFail == nil {
		e.t.Fatalf("%s failed: %v", e.self.ID, err)
	}
	e.OnFail(err)
}

// Log implements node.Env.
func (e *Env) Log() *slog.Logger { return slog.New(slog.DiscardHandler) }
