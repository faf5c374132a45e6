// Package gate measures a variant against the figures that every one must reach, since the slowest sets
// the pace whenever a seat is out. It fills a store, and offers it a workload with the lab's generator,
// which checks every answer. docs/developing/VARIANTS.md says how to run it and how each figure is taken.
package gate

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/report"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

var (
	workloadFlag = flag.String("gate.workload", "", "the workload's file, whose tree is filled")
	filesFlag    = flag.Int("gate.files", 0, "replace the workload's number of files")
	secondsFlag  = flag.Float64("gate.seconds", 20, "how long the workload runs")
	dirFlag      = flag.String("gate.dir", "", "keep the filled store in this folder, and use it again if it is there")
	partsFlag    = flag.String("gate.parts", ".", "a pattern for the parts to run: size, reads, load, depth, keys, worst")
	memoryFlag   = flag.Int64("gate.memory", 4<<30, "the executor's memory in bytes")
	prefixFlag   = flag.Int("gate.prefix", 4, "the Prefix that the fill gives; 0 makes whole backlinks")
)

// standbyVariable names a store. A process that has it only opens that store and prints its own size.
const standbyVariable = "LEDGERLINE_GATE_STANDBY"

const ratedLoad = 120_000

// gate is one run.
type gate struct {
	*service
	b        *testing.B
	dir      string
	workload *workload.Workload
	ns       *load.Namespace
	misses   int
}

// Run prints each figure beside its limit. A variant calls it from a benchmark called BenchmarkGate.
// A wrong answer fails the benchmark, and a missed figure does not.
func Run(b *testing.B, open variant.Open) {
	standby := os.Getenv(standbyVariable)
	if standby != "" {
		printStandbySize(open, standby)
		return
	}
	if *workloadFlag == "" {
		b.Skip("-gate.workload is not given")
	}
	g := &gate{b: b, dir: *dirFlag, workload: must(workload.Load(*workloadFlag))}
	if g.dir == "" {
		g.dir = b.TempDir()
	}
	if *filesFlag != 0 {
		g.workload.Namespace = g.workload.Scaled(float64(*filesFlag) / float64(g.workload.Namespace.Files)).Namespace
	}
	g.service = newService(newHost(open, filepath.Join(g.dir, "store"), *memoryFlag))
	if !g.restore() {
		g.fill()
	}
	parts := []struct {
		name string
		run  func()
	}{
		{"size", g.size}, {"reads", g.coldReads}, {"load", g.underLoad},
		{"depth", g.depth}, {"keys", g.chosenKeys}, {"worst", g.worstRequests},
	}
	for _, part := range parts {
		if regexp.MustCompile(*partsFlag).MatchString(part.name) {
			part.run()
		}
	}
	g.save()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(g.misses), "misses")
}

func (g *gate) figure(what string, value, limit float64, remark string, arguments ...any) {
	verdict := "ok"
	if !(value <= limit) {
		verdict = "MISS"
		g.misses++
	}
	fmt.Printf("%-4s %-58s %9.3f of %-5g %s\n", verdict, what, value, limit, fmt.Sprintf(remark, arguments...))
}

func (g *gate) plan() load.Plan {
	return load.Plan{Namespace: g.workload.Namespace, Seed: g.workload.Seed, Prefix: "gate"}
}

func (g *gate) fill() {
	check(os.RemoveAll(g.options.Dir))
	check(os.MkdirAll(g.options.Dir, 0o700))
	g.position = position{}
	g.ns = load.NewNamespace(g.plan())
	g.openStore()
	g.start()
	began := time.Now()
	g.resume()
	var made atomic.Int64
	progress := func(count int) {
		const every = 10_000_000
		sofar := made.Add(int64(count))
		if sofar%every == 0 {
			fmt.Printf("%d million made after %.0f s\n", sofar/1e6, time.Since(began).Seconds())
		}
	}
	check(g.ns.Fill(context.Background(), []load.Conn{conn{g.service, *prefixFlag}}, progress))
	g.pause()
	g.flush()
	files := g.ns.Files()
	fmt.Printf("filled %d files in %d directories, %.0f a second\n", files, g.ns.Size()-files, float64(g.ns.Size())/time.Since(began).Seconds())
}

// restore removes the position, so that a store whose run broke off is filled anew.
func (g *gate) restore() bool {
	path := filepath.Join(g.dir, "position.json")
	saved, err := os.ReadFile(path)
	if err != nil {
		return false
	}
	check(os.Remove(path))
	check(json.Unmarshal(saved, &g.position))
	g.ns = must(load.Restore(filepath.Join(g.dir, "namespace")))
	if g.ns.Plan() != g.plan() {
		return false
	}
	g.openStore()
	g.start()
	return true
}

func (g *gate) save() {
	g.close()
	if *dirFlag != "" {
		check(g.ns.Save(filepath.Join(g.dir, "namespace")))
		check(os.WriteFile(filepath.Join(g.dir, "position.json"), must(json.Marshal(g.position)), 0o600))
	}
}

func (g *gate) size() {
	g.close()
	files := float64(g.ns.Files())
	g.figure("disk, bytes a file", float64(diskBytes(g.options.Dir))/files, 150, "the best variant must reach 100")
	empty := standbySize(g.b.TempDir())
	full := standbySize(g.options.Dir)
	g.figure("a standby's memory, bytes a file", float64(full-empty)/files, 4, "%d MiB, against %d with an empty store", full>>20, empty>>20)
	g.openStore()
	g.start()
}

// standbySize takes a process of its own, since the generator's memory would drown the figure.
func standbySize(dir string) int64 {
	child := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkGate$", "-test.benchtime=1x", fmt.Sprint("-gate.memory=", *memoryFlag))
	child.Env = append(os.Environ(), standbyVariable+"="+dir)
	child.Stderr = os.Stderr
	return field(string(must(child.Output())), "resident")
}

func printStandbySize(open variant.Open, dir string) {
	h := newHost(open, dir, *memoryFlag)
	h.openStore()
	debug.FreeOSMemory()
	fmt.Printf("\nresident: %d\n", residentBytes())
	check(h.store.Close())
}

// offer runs a workload, and returns with the service paused and the sessions still open.
func (g *gate) offer(w *workload.Workload) (*load.Generator, *report.Report) {
	g.resume()
	conns := slices.Repeat([]load.Conn{conn{service: g.service}}, load.Pacers(w))
	generator := must(load.NewGenerator(context.Background(), g.ns, w, conns))
	g.pause()
	g.resume()
	drained := generator.Run(context.Background(), time.Now())
	g.pause()
	violations := g.ns.Violations()
	if len(violations) > 0 || !drained {
		g.b.Fatalf("all answered: %t; wrong answers:\n%s", drained, strings.Join(violations, "\n"))
	}
	figures := new(report.Report)
	generator.Recorder().Finish(figures, w.Total())
	return generator, figures
}

func (g *gate) dismiss(generator *load.Generator) {
	g.resume()
	generator.Close()
	g.pause()
	g.sessions = nil
	g.fired = nil
}

func (g *gate) underLoad() {
	w := *g.workload
	w.Warmup = 0
	w.Duration = workload.Seconds(*secondsFlag)
	g.standBy()
	g.start()
	before := g.usage()
	generator, figures := g.offer(&w)
	spent := g.usageSince(before)
	// Keepalives come on top of the rate, so they are not among the operations.
	operations := figures.OpsPerS * *secondsFlag
	g.figure("the serial stage's busy share at 120,000 ops/s", g.serial.busy.Seconds()*ratedLoad/operations, 0.5,
		"%.0f ops/s held, %d refused; p99 %.1f ms for reads and %.1f for writes", figures.OpsPerS, figures.Refused, figures.Read.P99, figures.Write.P99)
	g.figure("records fetched in the serial stage, for 1,000 writes", 1000*float64(g.serial.fetches)/float64(max(g.serial.writes, 1)), 1,
		"an operation read %.1f KiB, wrote %.1f KiB and took %.1f µs, the generator's included",
		float64(spent.readBytes)/1024/operations, float64(spent.writtenBytes)/1024/operations, float64(spent.processor.Microseconds())/operations)

	g.standBy()
	began := time.Now()
	g.start()
	g.expect(meta.OK, as(depositor, meta.Request{Op: meta.OpMkdir, Path: g.freshName(), Mode: 0o755}))
	g.figure("from a cold standby to a first round, ms", time.Since(began).Seconds()*1000, 300, "with the load's sessions and leases")
	g.dismiss(generator)
}

// sample returns requests of one kind for files that are drawn evenly. Each is one whose reply was wanted.
func (g *gate) sample(op workload.Op, wanted func(*meta.Reply) bool) (calls []meta.Call) {
	const seconds = 2
	// So few that one seldom finds what another has read.
	count := min(max(g.workload.Namespace.Files/500, 200), 40_000)
	w := workload.Workload{Seed: time.Now().UnixNano(), Sessions: 8, Duration: seconds, Namespace: g.workload.Namespace}
	w.Rate = []workload.RateStep{{OpsPerS: float64(count) / seconds}}
	w.Mix[op] = 1
	var mu sync.Mutex
	seen := map[string]bool{}
	g.watch = func(call *meta.Call, reply *meta.Reply) {
		mu.Lock()
		defer mu.Unlock()
		if call.Op.IsRead() && wanted(reply) && !seen[call.Path+"/"+call.Name] {
			seen[call.Path+"/"+call.Name] = true
			calls = append(calls, *call)
		}
	}
	generator, _ := g.offer(&w)
	g.watch = nil
	g.dismiss(generator)
	return calls
}

func (g *gate) coldReads() {
	found := func(reply *meta.Reply) bool { return reply.Code == meta.OK }
	missing := g.sample(workload.StatMissing, func(reply *meta.Reply) bool { return reply.Code == meta.NotFound })
	g.countReads("a stat", 1.1, meta.OK, g.sample(workload.Stat, found))
	g.countReads("a small getxattr", 1.1, meta.OK, g.sample(workload.GetXattr, found))
	g.countReads("a missing name", 0.1, meta.NotFound, missing)
	g.countReads("a page of 100 entries", 3, meta.OK, g.sample(workload.List, func(reply *meta.Reply) bool { return reply.Page.Len == 100 }))
	for i := range missing {
		missing[i].Request = meta.Request{Op: meta.OpCreate, Path: missing[i].Path, Mode: 0o644, Digest: meta.Digest{1}}
	}
	g.countReads("a create, and flushing it", 0.5, meta.OK, missing)
	for i := range missing {
		missing[i].Op = meta.OpUnlink
	}
	g.expect(meta.OK, missing...)
}

func (g *gate) countReads(what string, limit float64, code meta.Code, calls []meta.Call) {
	g.standBy()
	g.start()
	before := g.usage()
	g.expect(code, calls...)
	if len(calls) > 0 && !calls[0].Op.IsRead() {
		g.flush()
	}
	spent := g.usageSince(before)
	count := float64(len(calls))
	g.figure("cold disk reads for "+what, float64(spent.reads)/count, limit,
		"%.1f KiB and %.1f µs each, over %d", float64(spent.readBytes)/1024/count, float64(spent.processor.Microseconds())/count, len(calls))
}
