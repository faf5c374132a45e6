package varianttest

import (
	"flag"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

var benchFiles = flag.Int("files", 1_000_000, "how many files the benchmark makes")

const (
	benchMemoryBytes = 2 << 30
	roundCalls       = 120
	keepAlives       = 8 // in each round, beside its calls
	checkpointRounds = 250
	liveRecords      = 400_000
	rangeBytes       = 4 << 20
)

// Benchmark fills a store and measures it, in parts that share that store. An
// iteration of a mix is one simulated second, run as fast as the variant can;
// -benchtime 20x gives a longer look, and -files another size. Prefetch, Apply
// and Read run in turn on one goroutine, and Store.Apply beside them on another.
func Benchmark(b *testing.B, open variant.Open) {
	x := &bench{B: b, open: open, dir: b.TempDir(), traffic: &traffic{Rand: rand.New(rand.NewPCG(5, 5)), dirs: []string{""}}}
	x.next = variant.Round{Rules: meta.Rules(*rulesFlag), WallTime: 1_800_000_000 * int64(time.Second)}
	x.store = x.openStore(x.dir)
	x.start()
	defer func() {
		x.B = b
		x.awaitStore()
		x.machine.Stop()
		must(b, "Close", x.store.Close())
	}()
	filled := sync.OnceValue(x.fill)
	run := func(name string, part func()) {
		b.Run(name, func(b *testing.B) {
			x.B = b
			filled()
			part()
			b.ReportMetric(0, "ns/op")
		})
	}
	run("fill", func() { x.report(filled()) })
	run("scan", x.scanAndLoad)
	for _, m := range mixes {
		run(m.name, func() { x.runMix(m) })
	}
	run("start", x.restart)
}

// bench is an executor host reduced to what costs a variant time.
type bench struct {
	*testing.B
	open    variant.Open
	dir     string
	store   variant.Store
	machine variant.Machine
	traffic *traffic
	next    variant.Round

	uncut   []record.Batch
	storing chan stored // not nil while the store is busy
	buffer  []byte
	spent   spent
}

type stored struct {
	round uint64
	took  time.Duration
	err   error
}

// spent is what the variant has cost since it was last reset.
type spent struct {
	prefetch, apply, read, upkeep, store, worstRound, worstStore time.Duration
	writes, refused, reads, checkpoints                          int
}

type metrics map[string]float64

func (x *bench) report(m metrics) {
	for unit, value := range m {
		x.ReportMetric(value, unit)
	}
}

func (s *spent) metrics() metrics {
	per := func(d time.Duration, n int) float64 { return float64(d) / float64(max(n, 1)) }
	return metrics{
		"prefetch-ns/call": per(s.prefetch, s.writes+s.reads),
		"apply-ns/write":   per(s.apply, s.writes),
		"read-ns/read":     per(s.read, s.reads),
		"upkeep-ns/call":   per(s.upkeep, s.writes+s.reads), // Fired, WantsPurge and Stored
		"worst-round-ms":   per(s.worstRound, 1e6),          // without prefetching
		"store-ms":         per(s.store, s.checkpoints*1e6),
		"worst-store-ms":   per(s.worstStore, 1e6),
	}
}

func timed(total *time.Duration, f func()) time.Duration {
	began := time.Now()
	f()
	took := time.Since(began)
	*total += took
	return took
}

func (x *bench) openStore(dir string) variant.Store {
	store, err := x.open(variant.Options{Dir: dir, MemoryBytes: benchMemoryBytes})
	must(x, "Open", err)
	return store
}

func (x *bench) start() {
	machine, err := x.store.Start(x.next.LeaseTime, x.next.Now)
	must(x, "Start", err)
	x.machine = machine
}

// round runs the next millisecond.
func (x *bench) round(requests []meta.Request) {
	r, s := &x.next, &x.spent
	r.Number, r.LeaseTime, r.Now, r.WallTime = r.Number+1, r.LeaseTime+1, r.Now+time.Millisecond, r.WallTime+1e6+x.traffic.Int64N(1000)
	r.Seed, r.Writes = x.traffic.digest(), r.Writes[:0]
	var reads []meta.Call
	for _, request := range requests {
		if call := x.traffic.call(request); call.Op.IsRead() {
			reads = append(reads, call)
		} else {
			r.Writes = append(r.Writes, call)
		}
	}
	timed(&s.prefetch, func() {
		x.machine.Prefetch(r.Writes)
		x.machine.Prefetch(reads)
	})
	var out variant.Results
	took := timed(&s.upkeep, x.upkeep) +
		timed(&s.apply, func() { must(x, "Apply", x.machine.Apply(r, &out)) }) +
		timed(&s.read, func() { x.read(reads) })
	s.worstRound, s.writes, s.reads = max(s.worstRound, took), s.writes+len(r.Writes), s.reads+len(reads)
	x.learn(&out)
	if x.uncut = append(x.uncut, out.Changes); len(x.uncut) == checkpointRounds {
		x.cut()
	}
}

// upkeep decides every timer that fires, and every purge that is wanted.
func (x *bench) upkeep() {
	if len(x.storing) > 0 {
		x.awaitStore()
	}
	x.next.Decisions = x.machine.Fired(x.next.Now, 4096, x.next.Decisions[:0])
	x.next.Purge = x.machine.WantsPurge(x.next.Now)
}

func (x *bench) read(reads []meta.Call) {
	var err error
	for i := range reads {
		if x.buffer, err = x.machine.Read(&reads[i], x.buffer[:0]); err != nil {
			x.Fatal("Read: ", err)
		}
	}
}

func (x *bench) learn(out *variant.Results) {
	var reply meta.Reply
	for i := range x.next.Writes {
		if reply.Decode(string(out.Reply(i))) != nil || reply.Code != meta.OK {
			x.spent.refused++
			continue
		}
		x.traffic.learn(&x.next.Writes[i], &reply)
	}
}

// cut hands the rounds since the last checkpoint to the store.
func (x *bench) cut() {
	x.awaitStore()
	rounds, done, result := x.uncut, make(chan stored, 1), stored{round: x.next.Number}
	x.uncut, x.storing = nil, done
	go func() {
		for i := range rounds {
			rounds[i] = rounds[i].Sorted()
		}
		changes := record.Merge(rounds...)
		timed(&result.took, func() { result.err = x.store.Apply(result.round, changes) })
		done <- result
	}()
}

func (x *bench) awaitStore() {
	if x.storing == nil {
		return
	}
	result, s := <-x.storing, &x.spent
	x.storing = nil
	must(x, "Store.Apply", result.err)
	x.machine.Stored(result.round)
	s.store, s.worstStore, s.checkpoints = s.store+result.took, max(s.worstStore, result.took), s.checkpoints+1
}

// settle brings the store up to the machine.
func (x *bench) settle() {
	if len(x.uncut) > 0 {
		x.cut()
	}
	x.awaitStore()
}

// send makes n requests in full rounds, with keepalives once there are sessions.
func (x *bench) send(n int, request func() meta.Request) {
	var requests []meta.Request
	for ; n > 0; n -= roundCalls {
		requests = requests[:0]
		for range min(n, roundCalls) {
			requests = append(requests, request())
		}
		for i := 0; i < keepAlives && x.traffic.firstSession != 0; i++ {
			requests = append(requests, x.traffic.keepAlive())
		}
		x.round(requests)
	}
}

// fill makes the tree as a loader would, a few dozen directories at a time.
func (x *bench) fill() metrics {
	t, began := x.traffic, time.Now()
	x.send(max(*benchFiles/filesPerDir, 2*hotDirs), t.mkdir)
	x.send(*benchFiles, func() meta.Request {
		if dir := t.anyDir(); dir <= hotDirs {
			return t.createIn(dir)
		}
		return t.createIn(uint32((len(t.files)/filesPerDir + t.IntN(32)) % len(t.dirs)))
	})
	x.settle()
	must(x, "Flush", x.store.Flush())
	if x.spent.refused > 0 {
		x.Fatalf("%d writes of the fill failed", x.spent.refused)
	}
	m := x.spent.metrics()
	delete(m, "read-ns/read")
	m["files/s"] = float64(*benchFiles) / time.Since(began).Seconds()
	m["disk-B/file"] = float64(x.diskBytes()) / float64(*benchFiles)
	x.send(benchSessions, func() meta.Request { return meta.Request{Op: meta.OpOpenSession, TTL: 15_000} })
	x.settle()
	return m
}

// diskBytes counts allocated blocks, since some engines make sparse files.
func (x *bench) diskBytes() (total int64) {
	must(x, "measuring the folder", filepath.Walk(x.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // a compaction may remove a file meanwhile
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	}))
	return total
}

func (x *bench) runMix(m mix) {
	const second = 1000 * roundCalls
	t, wheel := x.traffic, m.wheel()
	request := func() meta.Request { return wheel[t.IntN(len(wheel))](t) }
	t.zipf = m.zipf
	warmup := second
	if m.name == "leases" {
		warmup = 7 * second // until about as many expire as are granted
	}
	x.send(warmup, request)
	x.spent = spent{}
	for x.Loop() {
		x.send(second, request)
	}
	x.settle()
	if x.spent.refused > x.spent.writes/20 {
		x.Fatalf("%d of %d writes failed", x.spent.refused, x.spent.writes)
	}
	x.report(x.spent.metrics())
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	x.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
}

// scanAndLoad copies the store into a new one, as a resync does.
func (x *bench) scanAndLoad() {
	var scanning, loading time.Duration
	for x.Loop() {
		target := x.openStore(x.TempDir())
		for start := []byte{0}; start != nil; {
			var records record.Batch
			timed(&scanning, func() { records, start = x.scanRange(start) })
			timed(&loading, func() { must(x, "Load", target.Load(records)) })
		}
		timed(&loading, func() {
			must(x, "Apply", target.Apply(1, nil))
			must(x, "Flush", target.Flush())
		})
		must(x, "Close", target.Close())
	}
	files := float64(x.N * len(x.traffic.files))
	x.report(metrics{"scan-files/s": files / scanning.Seconds(), "load-files/s": files / loading.Seconds()})
}

func (x *bench) scanRange(start []byte) (records record.Batch, next []byte) {
	records = make(record.Batch, 0, rangeBytes+meta.MaxRequestBytes)
	must(x, "Scan", x.store.Scan(start, nil, func(key, value []byte) bool {
		if len(records) >= rangeBytes {
			next = append(next, key...)
			return false
		}
		records.Put(key, value)
		return true
	}))
	return records, next
}

// restart measures a promotion: Start, and half a second of load to catch up.
func (x *bench) restart() {
	t, live := x.traffic, 0
	x.settle()
	for _, table := range []byte("hlrs") {
		must(x, "Scan", x.store.Scan([]byte{table}, []byte{table + 1}, func(_, _ []byte) bool {
			live++
			return true
		}))
	}
	x.send(liveRecords-live, func() meta.Request {
		request := t.acquire()
		request.TTL = meta.MaxTTLMillis
		return request
	})
	var starting time.Duration
	x.spent = spent{}
	wheel := mixes[len(mixes)-1].wheel()
	for x.Loop() {
		x.settle()
		x.machine.Stop()
		timed(&starting, x.start)
		x.send(500*roundCalls, func() meta.Request { return wheel[t.IntN(len(wheel))](t) })
	}
	s := &x.spent
	x.report(metrics{
		"start-ms":    starting.Seconds() * 1000 / float64(x.N),
		"catch-up-ms": (s.prefetch + s.upkeep + s.apply + s.read).Seconds() * 1000 / float64(x.N),
	})
}
