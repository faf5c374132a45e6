// Package meter measures what a load does inside the service: the expiries that
// its status counts, and the processor time, memory and disk of its processes,
// and the stages of a request's wait. It sees only the processes on this machine.
package meter

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/report"
)

const sampleEvery = time.Second

// Meter holds the measurements of one span of time.
type Meter struct {
	// first and last are the earliest and latest statuses that every cell gave.
	first, last counters
	nodes       []client.Node

	began, ended time.Time
	processes    map[int]*process
	// peakRSS is the sample whose total was highest.
	peakRSS report.Usage

	// firstTime and lastTime are the machine's, and mostWithheld is the share of the worst sample.
	firstTime, lastTime processorTime
	mostWithheld        float64
	// firstWritten and lastWritten are the bytes that the machine's disks have taken.
	firstWritten, lastWritten uint64
	// firstCell has the nodes that are traced.
	firstCell atomic.Pointer[[]client.Node]
	passages  []passage
}

// Measure samples a service from now until ctx ends.
func Measure(ctx context.Context, service *client.Client) *Meter {
	m := &Meter{began: time.Now(), processes: map[int]*process{}, firstTime: readProcessorTime(), firstWritten: readDisksWritten()}
	m.lastTime = m.firstTime
	var tracing sync.WaitGroup
	defer tracing.Wait()
	tracing.Go(func() { m.trace(ctx) })
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	for m.sample(service); ctx.Err() == nil; m.sample(service) {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return m
}

func (m *Meter) trace(ctx context.Context) {
	ticker := time.NewTicker(traceEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if nodes := m.firstCell.Load(); nodes != nil {
			m.passages = append(m.passages, passagesIn(traceNodes(ctx, *nodes))...)
			m.passages = thinned(m.passages)
		}
	}
}

// thinned bounds the memory of a long run, whose later passages then count for more.
func thinned(passages []passage) []passage {
	const maxPassages = 200_000
	if len(passages) <= maxPassages {
		return passages
	}
	return slices.DeleteFunc(passages, func(passage) bool { return rand.N(2) == 0 })
}

func (m *Meter) sample(service *client.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), sampleEvery/2)
	defer cancel()
	if status, err := service.Status(ctx); err == nil {
		m.takeStatus(time.Now(), status)
	}
	m.sampleProcesses()
	m.ended = time.Now()
	m.lastWritten = readDisksWritten()
	// A shorter span has too few of the kernel's ticks to give a share.
	if t := readProcessorTime(); t.all-m.lastTime.all >= sampleEvery.Seconds()/2 {
		withheld, _ := t.sharesSince(m.lastTime)
		m.lastTime, m.mostWithheld = t, max(m.mostWithheld, withheld)
	}
}

// counters are the sums over all cells at one time.
type counters struct {
	at       time.Time
	expiries uint64
	lateness map[uint64]uint64 // by the bucket's bound in milliseconds
}

func (m *Meter) takeStatus(at time.Time, status *client.Status) {
	sum := counters{at: at, lateness: map[uint64]uint64{}}
	var nodes []client.Node
	for _, cell := range status.Cells {
		if cell.Error != "" || cell.Stale {
			return
		}
		nodes = append(nodes, cell.Nodes...)
		sum.expiries += cell.Counters.Decisions - cell.Counters.Voided
		for _, bucket := range cell.Counters.Lateness {
			sum.lateness[bucket.UpToMS] += bucket.Count
		}
	}
	if m.first.at.IsZero() {
		m.first = sum
	}
	m.last, m.nodes = sum, nodes
	m.firstCell.Store(&status.Cells[0].Nodes)
}

// Report puts the measurements into r, whose Files and OpsPerS must be set. It reads the
// sizes of the nodes' folders as they are now.
func (m *Meter) Report(r *report.Report) {
	if span := m.last.at.Sub(m.first.at).Seconds(); span > 0 {
		r.ExpiriesPerS = max(0, float64(m.last.expiries)-float64(m.first.expiries)) / span
		r.ExpiryLateP99 = m.latenessP99()
	} else {
		r.Warnings = append(r.Warnings, "the status could not be read twice, so the expiries are unknown")
	}
	seconds := m.ended.Sub(m.began).Seconds()
	for _, p := range m.processes {
		r.Cores.Add(p.kind, p.variant, p.busy.Seconds()/seconds)
		// Linux adds the bytes of a node that has ended to its warden's.
		if p.kind != report.Generator && p.kind != wardenKind {
			r.DiskBytesPerOp.Add(p.kind, p.variant, float64(p.wrote)/max(1, r.OpsPerS*seconds))
		}
	}
	r.Host.Withheld, r.Host.Idle = m.lastTime.sharesSince(m.firstTime)
	r.Host.DiskBytesPerOp = (float64(m.lastWritten) - float64(m.firstWritten)) / max(1, r.OpsPerS*seconds)
	r.Host.MostWithheld = m.mostWithheld
	r.ReadStages, r.WriteStages = stagesOf(m.passages, true), stagesOf(m.passages, false)
	r.RSSMegabytes = m.peakRSS
	r.BytesPerFile = bytesPerFile(m.nodes, r.Files)
	if len(m.processes) == 1 {
		r.Warnings = append(r.Warnings, "no node runs on this machine, so cores, memory and disk are the generator's alone")
	}
}

// latenessP99 is the upper bound of the bucket that holds the 99th percentile.
func (m *Meter) latenessP99() float64 {
	var total, below uint64
	for bound, count := range m.last.lateness {
		total += count - m.first.lateness[bound]
	}
	for _, bound := range slices.Sorted(maps.Keys(m.last.lateness)) {
		if below += m.last.lateness[bound] - m.first.lateness[bound]; below > 0 && 100*below >= 99*total {
			return min(float64(bound), report.Infinite)
		}
	}
	return 0
}
