// Goclient checks the promises of the product's Go client, which blackbox does not use, until its input ends.
// ../README.md says how.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// promptly is how long an event or an expiry may take, in time during which the cell answers.
const promptly = 5 * time.Second

var ctx = context.Background()

type checker struct {
	config *client.Config
	root   string
	stop   atomic.Bool
	record *log.Logger

	mu         sync.Mutex
	counts     map[string]int
	violations int
}

func main() {
	config := flag.String("config", "", "an administrator's client.toml")
	record := flag.String("record", os.DevNull, "a file for every call and its outcome")
	idle := flag.Bool("idle", false, "leave the cell idle, and pause its nodes, which must be on this machine")
	flag.Parse()
	file := must(os.Create(*record))
	c := &checker{config: must(client.LoadConfig(*config)), root: fmt.Sprintf("/goclient-%x", rand.Uint32()),
		record: log.New(file, "", log.Lmicroseconds), counts: map[string]int{}}
	var running sync.WaitGroup
	if *idle {
		running.Go(c.idle)
	} else {
		for i := range 9 {
			running.Go(func() { c.write(i) })
		}
		for i := range 3 {
			running.Go(func() { c.hold(i) })
		}
	}
	io.Copy(io.Discard, os.Stdin)
	c.stop.Store(true)
	time.AfterFunc(2*time.Minute, func() { panic("the read-back hangs") })
	running.Wait()
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		fmt.Printf("goclient %-40s %d\n", name, c.counts[name])
	}
	fmt.Printf("goclient: %d violations\n", c.violations)
	os.Exit(min(c.violations, 1))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
	return value
}

// persist repeats a call through any outage.
func persist[T any](call func() (T, error)) (T, error) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		if value, err := call(); !unanswered(err) {
			return value, err
		}
	}
}

func unanswered(err error) bool {
	return errors.Is(err, meta.NoMajority) || errors.Is(err, meta.Overloaded) || errors.Is(err, meta.OutcomeUnknown)
}

func (c *checker) count(what string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counts[what]++
}

func (c *checker) expect(ok bool, check, format string, args ...any) bool {
	if c.count("check " + check); !ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.violations++; c.violations <= 20 {
			fmt.Printf("%s VIOLATION goclient %s: %s\n", time.Now().UTC().Format("15:04:05.000"), check, fmt.Sprintf(format, args...))
		}
	}
	return ok
}

func (c *checker) dial(gateway int) *client.Client {
	return must(persist(func() (*client.Client, error) { return client.Dial(ctx, c.config, client.Options{Gateway: gateway}) }))
}

func openSession(by *client.Client) *client.Session {
	return must(persist(func() (*client.Session, error) { return by.OpenSession(ctx, 10*time.Minute) }))
}

func (c *checker) mkdir(s *client.Session, name string) string {
	must(persist(func() (*meta.Attr, error) { return s.MkdirAll(ctx, c.root+"/"+name, 0o755) }))
	return c.root + "/" + name
}

// writer is alone in its directory, and so knows each answer and each event.
type writer struct {
	*checker
	own, other *client.Client
	session    *client.Session
	dir        string
	// outcomes has the error of each name's creation.
	outcomes map[string]error

	mu     sync.Mutex
	events map[string]int
}

func (c *checker) newWriter(i int) *writer {
	w := &writer{checker: c, own: c.dial(i), other: c.dial(i + 1), outcomes: map[string]error{}, events: map[string]int{}}
	w.session = openSession(w.own)
	w.dir = c.mkdir(w.session, fmt.Sprint("w", i))
	by := c.dial(i + 2)
	go w.follow(must(persist(func() (*client.Watcher, error) { return by.Watch(ctx, w.dir, 0) })))
	return w
}

func (w *writer) follow(watcher *client.Watcher) {
	for last := uint64(0); ; {
		e, err := persist(func() (meta.Event, error) { return watcher.Next(ctx) })
		w.record.Printf("%s event %d %s: %v", w.dir, e.Sequence, e.Path, err)
		if !w.expect(err == nil && e.Sequence > last, "feed", "%s gave %+v after %d: %v", w.dir, e, last, err) {
			return
		}
		last = e.Sequence
		w.mu.Lock()
		w.events[e.Path]++
		w.mu.Unlock()
	}
}

func (w *writer) seen(name string) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.events[name]
}

// create makes a new name, so a second execution would be answered EXISTS.
func (w *writer) create(do func(context.Context, *meta.Request) (*meta.Reply, error)) (name string, err error) {
	name = fmt.Sprint(len(w.outcomes))
	sent := time.Now()
	_, err = do(ctx, &meta.Request{Op: meta.OpMkdir, Path: w.dir + "/" + name, Mode: 0o755})
	w.record.Printf("%s/%s Mkdir in %v: %v", w.dir, name, time.Since(sent), err)
	code := meta.OK
	errors.As(err, &code)
	w.count("writes " + code.String())
	w.outcomes[name] = err
	w.expect(err == nil || unanswered(err), "once", "Mkdir of the new %s/%s: %v", w.dir, name, err)
	w.expect(time.Since(sent) < 30*time.Second, "hang", "Mkdir of %s/%s took %v", w.dir, name, time.Since(sent))
	if err == nil {
		_, err := w.other.Stat(ctx, w.dir+"/"+name)
		w.record.Printf("%s/%s Stat: %v", w.dir, name, err)
		w.expect(err == nil || unanswered(err), "fresh", "Stat of the confirmed %s/%s: %v", w.dir, name, err)
	}
	return name, err
}

// awaitEvent writes nothing meanwhile, since a later event would make up for a wake-up that was lost.
func (w *writer) awaitEvent(name string) {
	const pause = 10 * time.Millisecond
	for waited := time.Duration(0); w.seen(name) == 0 && waited < promptly; waited += pause {
		time.Sleep(pause)
		persist(func() (*meta.Attr, error) { return w.other.Stat(ctx, w.dir) })
	}
	w.expect(w.seen(name) > 0, "woken", "%s/%s has no event after %v of answered polls", w.dir, name, promptly)
}

// write has three kinds of writers: in a session, without one, and one that lets its watcher fall asleep.
func (c *checker) write(i int) {
	w := c.newWriter(i)
	for do := w.session.Do; !c.stop.Load(); time.Sleep(rand.N(10 * time.Millisecond)) {
		if i/3 == 1 {
			do = w.own.Do
		}
		if name, err := w.create(do); i/3 == 2 && err == nil {
			w.awaitEvent(name)
			time.Sleep(rand.N(2500 * time.Millisecond))
		}
	}
	w.readBack()
}

func (w *writer) readBack() {
	last, _ := persist(func() (string, error) { return w.create(w.session.Do) })
	w.awaitEvent(last)
	listed := must(persist(func() (map[string]int, error) {
		names := map[string]int{}
		for entry, err := range w.other.List(ctx, w.dir) {
			if err != nil {
				return nil, err
			}
			names[entry.Name]++
		}
		return names, nil
	}))
	for name, err := range w.outcomes {
		w.expect(errors.Is(err, meta.OutcomeUnknown) || (err == nil) == (listed[name] == 1), "truth", "%s/%s got %v, and is listed %d times", w.dir, name, err, listed[name])
		w.expect(w.seen(name) == listed[name], "feed", "%s/%s has %d events, and is listed %d times", w.dir, name, w.seen(name), listed[name])
	}
}

// hold keeps a lease that a rival asks for all the time.
func (c *checker) hold(i int) {
	sessions := []*client.Session{openSession(c.dial(i)), openSession(c.dial(i + 1))}
	path, ttl := c.mkdir(sessions[0], fmt.Sprint("leased", i)), time.Duration(1+i)*time.Second
	var held *client.Lease
	for turn := 0; !c.stop.Load(); time.Sleep(20 * time.Millisecond) {
		lease, err := sessions[turn%2].Acquire(ctx, path, meta.Exclusive, ttl)
		c.record.Printf("%s Acquire by %d: %v", path, turn%2, err)
		if err != nil {
			c.expect(unanswered(err) || errors.Is(err, meta.Conflict), "lease", "Acquire of %s: %v", path, err)
			continue
		}
		if held != nil {
			c.count(fmt.Sprint("leases given up, of ", ttl))
			c.expect(errors.Is(held.Err(), client.ErrUnvouched) && lease.ID > held.ID, "exclusive", "%d was granted, and the holder of %d has the error %v", lease.ID, held.ID, held.Err())
		}
		held = lease
		turn++
	}
}
