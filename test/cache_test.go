package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"ledgerline/client"
	"ledgerline/internal/daemon/uptime"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

// Each of cachedFiles is a register, whose value is its size. It has a directory to itself, since a recall ends caching there for a second.
const (
	cachedFiles = 8
	// A file that was missed is read rereads times more. A lease takes two misses close together, and on a slow cell a turn through all the files is too long.
	rereads = 8
	// A holder writes once in so many reads, which pass through all the files more than twice.
	writeEvery = 200
	// holderProgram is the first argument of a copy of this program that is only to run a caching client.
	holderProgram = "cache-holder"
)

func cachedFile(i int) string { return fmt.Sprint("cached/", i, "/f") }

// access is one read or write. Its times are by a clock that all processes share.
type access struct {
	File         int
	Writes, Hit  bool
	Value        uint64
	Began, Ended time.Duration
}

var registers = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		parts := make([][]porcupine.Operation, cachedFiles)
		for _, op := range history {
			file := op.Input.(access).File
			parts[file] = append(parts[file], op)
		}
		return parts
	},
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		a := input.(access)
		return a.Writes || a.Value == state, a.Value
	},
}

// writeRegister changes a file, or renames another over it. It returns nil if that surely had no effect.
func writeRegister(ctx context.Context, cache *client.Cache, s *client.Session, file int) *access {
	a := &access{File: file, Writes: true, Value: 1 + rand.Uint64N(1<<40), Began: uptime.Now()}
	request := &meta.Request{Op: meta.OpSetAttr, Path: cachedFile(file), Set: meta.SetSize, Size: a.Value}
	if a.Value%2 == 0 {
		request = &meta.Request{Op: meta.OpRename, Path: fmt.Sprint("staged/", a.Value), ToPath: request.Path}
		_, err := s.Create(ctx, request.Path, 0o666, client.Content{Size: a.Value})
		if err != nil {
			return nil
		}
	}
	_, err := cache.Write(ctx, s, request)
	a.Ended = uptime.Now()
	if errors.Is(err, meta.OutcomeUnknown) {
		a.Ended = math.MaxInt64
	} else if err != nil {
		return nil
	}
	return a
}

// runHolder reads all the files and now and then writes the first, and prints each access, until its input ends.
// It writes only once it has had a byte of input: a slow holder whose leases were recalled again and again would get no more, and never fill its cache.
func runHolder(configPath string, gateways []string) error {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return err
	}
	config.Cells[0].Gateways = gateways
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var mayWrite atomic.Bool
	go func() {
		_, _ = os.Stdin.Read(make([]byte, 1))
		mayWrite.Store(true)
		_, _ = io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	c, err := client.Dial(ctx, config, client.Options{Gateway: os.Getpid(), Patience: patience})
	if err != nil {
		return err
	}
	defer c.Close()
	session, err := c.OpenSession(ctx, time.Hour)
	if err != nil {
		return err
	}
	cache, out := c.Cache(), json.NewEncoder(os.Stdout)
	file, repeats := 0, 0
	for turn := 1; ctx.Err() == nil; turn++ {
		if turn%writeEvery == 0 && mayWrite.Load() {
			_ = out.Encode(writeRegister(ctx, cache, session, 0))
		}
		a, hits := access{File: file, Began: uptime.Now()}, cache.Counts().Hits
		// A read that waited for a cell which is cut off would keep the others from showing anything stale.
		brief, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		attr, err := cache.Stat(brief, cachedFile(a.File))
		cancel()
		if err == nil {
			a.Value, a.Ended, a.Hit = attr.Size, uptime.Now(), cache.Counts().Hits > hits
			_ = out.Encode(a)
		}
		switch {
		case err != nil:
			repeats = 0
		case repeats > 0:
			repeats--
		case !a.Hit:
			repeats = rereads
		}
		if repeats == 0 {
			file = (file + 1) % cachedFiles
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

func init() {
	if os.Args[0] != holderProgram {
		return
	}
	err := runHolder(os.Args[1], os.Args[2:])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

type accessLog struct {
	mu      sync.Mutex
	history []porcupine.Operation
	hits    int
}

func (l *accessLog) add(a *access) {
	if a == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.history = append(l.history, porcupine.Operation{Input: *a, Call: int64(a.Began), Return: int64(a.Ended)})
	if a.Hit {
		l.hits++
	}
}

// cacheHolder is a process that runs runHolder. It reaches the gateways through relays, which pass nothing while cut is locked.
type cacheHolder struct {
	*os.Process
	input       io.Writer
	cut         sync.RWMutex
	reads, hits atomic.Int64
	stop        func() error
}

func (h *cacheHolder) pass(from, to net.Conn) {
	defer to.Close()
	buffer := make([]byte, 32<<10)
	for err := error(nil); err == nil; {
		var n int
		n, err = from.Read(buffer)
		h.cut.RLock()
		_, _ = to.Write(buffer[:n]) // the other direction hears of a failure
		h.cut.RUnlock()
	}
}

func (h *cacheHolder) relay(listener net.Listener, gateway string) {
	for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
		far, err := net.Dial("tcp", gateway)
		if err != nil {
			near.Close()
			continue
		}
		go h.pass(near, far)
		go h.pass(far, near)
	}
}

// startHolder needs a new name, since that of a holder which was paused or cut off is banned.
func (r *rig) startHolder(name string, log *accessLog) *cacheHolder {
	h, dir := new(cacheHolder), r.TempDir()+"/client"
	printed, err := runAs(r.Config(), "cert", "issue", name, "--dir", filepath.Dir(r.Config()), "--out", dir, "--uid", "1000", "--gid", "1000")
	if err != nil {
		r.Fatal(err, printed)
	}
	program, err := os.Executable()
	r.must(err)
	command := &exec.Cmd{Path: program, Args: []string{holderProgram, dir + "/client.toml"}, Stderr: os.Stderr}
	for _, gateway := range r.config.Cells[0].Gateways {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		r.must(err)
		r.Cleanup(func() { listener.Close() })
		go h.relay(listener, gateway)
		command.Args = append(command.Args, listener.Addr().String())
	}
	input, err := command.StdinPipe()
	r.must(err)
	output, err := command.StdoutPipe()
	r.must(err)
	r.must(command.Start())
	h.Process = command.Process
	h.input = input
	var reading sync.WaitGroup
	reading.Go(func() {
		var a *access
		for in := json.NewDecoder(output); in.Decode(&a) == nil; {
			log.add(a)
			h.reads.Add(1)
			if a != nil && a.Hit {
				h.hits.Add(1)
			}
		}
	})
	h.stop = sync.OnceValue(func() error {
		input.Close()
		reading.Wait()
		return command.Wait()
	})
	r.Cleanup(func() {
		_ = h.Kill()
		_ = h.stop()
	})
	return h
}

// In each turn three clients have their caches full. One is paused and one cut off, a node fails, and every file is written.
func TestCachingClientsSeeALinearizableHistory(t *testing.T) {
	r := start(t, setup{})
	writer, err := r.client.OpenSession(r.patiently(), time.Hour)
	r.must(err)
	r.do(meta.Request{Op: meta.OpMkdir, Path: "staged", Mode: 0o777})
	for i := range cachedFiles {
		_, err := writer.MkdirAll(r.patiently(), path.Dir(cachedFile(i)), 0o777)
		r.must(err)
		_, err = writer.Create(r.patiently(), cachedFile(i), 0o666, client.Content{})
		r.must(err)
	}
	faults := []cell.Fault{
		cell.Of(cell.Kill, workload.MonitorLeader),
		cell.Of(cell.Pause, workload.Gateway).Lasting(time.Second),
		cell.Of(cell.Partition, workload.MonitorLeader).Lasting(time.Second),
		cell.Of(cell.Kill, workload.Active),
	}
	log := new(accessLog)
	for turn, f := range slices.Repeat(faults, form(1, 10)) {
		r.awaitWhole()
		var holders [3]*cacheHolder
		for i := range holders {
			holders[i] = r.startHolder(fmt.Sprint("holder-", turn, "-", i), log)
		}
		for _, h := range holders {
			r.await("a cache to fill", func(cell.Status) bool { return h.hits.Load() > 20*cachedFiles })
		}
		for _, h := range holders {
			_, err = h.input.Write([]byte{0})
			r.must(err)
		}
		r.must(holders[0].Signal(syscall.SIGSTOP))
		holders[1].cut.Lock()
		var writing sync.WaitGroup
		for file := range cachedFiles {
			writing.Go(func() { log.add(writeRegister(r.patiently(), r.client.Cache(), writer, file)) })
		}
		r.inject(f)
		writing.Wait()
		r.must(holders[0].Signal(syscall.SIGCONT))
		holders[1].cut.Unlock()
		for _, h := range holders {
			enough := h.reads.Load() + writeEvery
			r.await("a holder to read again", func(cell.Status) bool { return h.reads.Load() > enough })
			r.must(h.stop())
		}
		r.serve()
	}
	fmt.Fprintf(r.Output(), "%d reads and writes, of which %d were answered from a cache\n", len(log.history), log.hits)
	if verdict := porcupine.CheckOperationsTimeout(registers, log.history, patience); verdict != porcupine.Ok {
		r.Errorf("the history is not linearizable: %v", verdict)
	}
}

// BenchmarkAWriteBesideCacheHolders times a write in a directory that four other clients have just cached.
func BenchmarkAWriteBesideCacheHolders(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	check(build())
	ctx := b.Context()
	started, err := cell.Start(ctx, cell.Options{Dir: b.TempDir(), Programs: programs})
	check(err)
	defer started.Stop()
	config, err := client.LoadConfig(started.Config())
	check(err)
	var clients [5]*client.Client
	for i := range clients {
		clients[i], err = client.Dial(ctx, config, client.Options{Gateway: i})
		check(err)
		defer clients[i].Close()
	}
	do := func(request meta.Request) {
		_, err := clients[0].Do(ctx, &request)
		check(err)
	}
	run := func(name string, hold func(directory uint64)) {
		b.Run(name, func(b *testing.B) {
			var waits []time.Duration
			for b.Loop() {
				made, err := clients[0].Do(ctx, &meta.Request{Op: meta.OpMkdir, Path: fmt.Sprint(rand.Uint64())})
				check(err)
				hold(made.Attr.Inode)
				began := time.Now()
				do(meta.Request{Op: meta.OpCreate, At: made.Attr.Inode, Path: "f"})
				waits = append(waits, time.Since(began))
			}
			slices.Sort(waits)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
		})
	}
	run("none", func(uint64) {})
	run("live", func(directory uint64) {
		for _, c := range clients[1:] {
			for hits := c.Cache().Counts().Hits; c.Cache().Counts().Hits == hits; {
				_, err := c.Cache().Do(ctx, &meta.Request{Op: meta.OpStat, At: directory})
				check(err)
			}
		}
	})
	run("dead", func(directory uint64) {
		// The name is banned for a while after each.
		for err := error(meta.NoSpace); err != nil; time.Sleep(time.Millisecond) {
			_, err = clients[1].Do(ctx, &meta.Request{Op: meta.OpCache, At: directory, TTL: meta.MaxCacheMillis})
		}
	})
}
