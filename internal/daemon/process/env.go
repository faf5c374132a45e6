package process

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"log/slog"
	"runtime/pprof"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/uptime"
)

// env is the real node.Env.
type env struct {
	loop     *loop
	instance uint64
	key      ed25519.PrivateKey
	folder   disk.FS
	born     time.Time
	// bornAt is the same moment by the clock that counts suspensions.
	bornAt time.Duration
}

func newEnv(l *loop, instance uint64, key ed25519.PrivateKey, folder disk.FS) node.Env {
	return &env{loop: l, instance: instance, key: key, folder: folder, born: time.Now(), bornAt: uptime.Now()}
}

func (e *env) Self() *node.Peer                { return e.loop.mesh.Self() }
func (e *env) Instance() uint64                { return e.instance }
func (e *env) Now() time.Duration              { return time.Since(e.born) }
func (e *env) Wall() time.Time                 { return time.Now().Round(0) }
func (e *env) Slept() time.Duration            { return uptime.Now() - e.bornAt - e.Now() }
func (e *env) Boot() (string, time.Duration)   { return uptime.Boot(), e.bornAt }
func (e *env) Missed() node.Ticks              { return e.loop.schedule.missed }
func (e *env) Random(p []byte)                 { rand.Read(p) }
func (e *env) Sign(message []byte) []byte      { return ed25519.Sign(e.key, message) }
func (e *env) Send(to string, m *wire.Message) { e.loop.send(to, m) }
func (e *env) Disk() disk.FS                   { return e.folder }
func (e *env) Fail(err error)                  { e.loop.fail(err) }
func (e *env) Log() *slog.Logger               { return slog.Default() }

func (e *env) NewWorker(name string) node.Worker {
	w := &worker{name: name, loop: e.loop, queued: make(chan struct{}, 1)}
	go pprof.Do(context.Background(), pprof.Labels("worker", name), func(context.Context) {
		e.Fail(fmt.Errorf("%s: %w", name, w.work()))
	})
	return w
}
