package load

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/daemon/nonblock"
	"ledgerline/internal/lab/naming"
	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
)

const (
	// opsPerPacer is a rate that keeps one pacer about a third busy.
	opsPerPacer = 42_000
	// With more than fewConnections each request is a packet of its own, which the pacer sends. That costs it about eight times as much.
	fewConnections, packetsPerPacer = 1000, 5000
	// maxPooled bounds each pool of things that later operations may use.
	maxPooled = 100_000
)

// Pacers is the number of goroutines that send a workload. With fewer
// connections than that, they contend.
func Pacers(w *workload.Workload) int { return int(math.Ceil(w.PeakRate() / opsPerPacer)) }

// Generator offers a workload's load to a filled namespace, once.
type Generator struct {
	ns       *Namespace
	workload *workload.Workload
	recorder report.Recorder
	pacers   []*pacer
	skew     *skew
	crowd    *crowd
	// cumulative holds the share of each operation and all before it.
	cumulative workload.Mix
	// key seeds every draw. It differs between runs on one namespace.
	key   uint64
	start time.Time

	vacancies queue[uint32] // spots whose file has been unlinked
	links     queue[hardLink]
	emptyDirs queue[dirID]
	// openHandles holds each handle until its close is sent.
	openHandles handleSet

	// The latest file made and place left, which some reads look at.
	lastMade atomic.Uint32
	lastLeft atomic.Pointer[place]
}

// NewGenerator opens the workload's sessions, spread over the connections.
func NewGenerator(ctx context.Context, ns *Namespace, w *workload.Workload, conns []Conn) (*Generator, error) {
	pacers := Pacers(w)
	if len(conns) > fewConnections {
		pacers = int(math.Ceil(w.PeakRate() / packetsPerPacer))
	}
	g := &Generator{
		ns: ns, workload: w, recorder: report.NewRecorder(pacers, w.Total()),
		key:       naming.Hash(uint64(w.Seed) + uint64(ns.details.len())<<32 + uint64(ns.files.len())),
		vacancies: queue[uint32]{limit: int(ns.spotCount())},
		links:     queue[hardLink]{limit: maxPooled},
		emptyDirs: queue[dirID]{limit: maxPooled},
	}
	g.skew = newSkew(ns, w.Skew, g.key)
	for i := range g.recorder {
		g.pacers = append(g.pacers, g.newPacer(i))
	}
	sum := 0.0
	for op := range workload.OpCount {
		sum += w.Mix.Share(op)
		g.cumulative[op] = sum
	}
	g.adoptEarlierRuns()
	ns.growAhead()
	var err error
	if g.crowd, err = openCrowd(ctx, conns, w.Sessions); err != nil {
		g.Close()
		return nil, err
	}
	for _, p := range g.pacers {
		if p.alarm, err = nonblock.NewTimer(); err != nil {
			g.Close()
			return nil, err
		}
	}
	return g, nil
}

// adoptEarlierRuns finds the spots that earlier runs left vacant, and forgets
// their leases, whose sessions are no more.
func (g *Generator) adoptEarlierRuns() {
	for spot := range g.ns.spots.len() {
		if g.ns.files.at(g.ns.spots.at(spot).Load()).state != present {
			g.vacancies.push(spot)
		}
	}
	for i := range g.ns.details.len() {
		d := g.ns.details.at(i)
		d.shared.sureUntil, d.exclusive.sureUntil = 0, 0
	}
}

// Recorder holds the waits measured so far.
func (g *Generator) Recorder() report.Recorder { return g.recorder }

// Run offers the load from start until the workload or ctx ends, and waits for
// the answers. It reports whether they all came, as answers or as errors.
func (g *Generator) Run(ctx context.Context, start time.Time) (drained bool) {
	g.start = start
	tending, stopTending := context.WithCancel(ctx)
	var tender, pacers sync.WaitGroup
	tender.Go(func() { g.crowd.tend(tending, start, g.workload.SessionChurn, g.newRandom(0)) })
	tender.Go(func() {
		for sleep(tending, tendEvery) {
			g.ns.growAhead()
		}
	})
	for _, p := range g.pacers {
		pacers.Go(func() { p.run(ctx) })
	}
	pacers.Wait()
	for deadline := time.Now().Add(3 * report.Timeout); !g.drained() && time.Now().Before(deadline); {
		time.Sleep(tendEvery)
	}
	stopTending()
	tender.Wait()
	return g.drained()
}

func (g *Generator) drained() bool {
	return !slices.ContainsFunc(g.pacers, func(p *pacer) bool { return p.inFlight.Load() > 0 })
}

func (g *Generator) newRandom(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(g.key, stream)) }

// Close ends the sessions, and with them their handles and leases.
func (g *Generator) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), report.Timeout)
	defer cancel()
	g.crowd.close(ctx)
	for _, p := range g.pacers {
		if p.alarm != nil {
			p.alarm.Close()
		}
	}
}
