//go:build known

// DSK_load writes to a cell, keeps a model of what was confirmed, and checks the cell against it.
//
// It obeys lines on its standard input, and answers each with one line of JSON:
//
//	rate N   go on at N writes a second (0 stops)
//	stats    the counts so far
//	check    stop, list every directory, and compare
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	mrand "math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

var (
	configPath = flag.String("config", "", "client.toml")
	root       = flag.String("root", "/d", "a directory that exists")
	workers    = flag.Int("workers", 128, "writers, each with one write in flight")
	locator    = flag.Int("locator", 100, "bytes of each file's locator")
	xattr      = flag.Int("xattr", 0, "if not 0, each overwrite sets an attribute of so many bytes")
	most       = flag.Int("files", 1<<30, "the most files of one writer")
	creates    = flag.Int("creates", 60, "percent of new files")
	removes    = flag.Int("removes", 10, "percent of removals, and of renames")
	ctx        = context.Background()

	rate, confirmed, refused, unknown, reads, wrong atomic.Int64
	lastOK, longestGap, longestWait                 atomic.Int64
	notes                                           sync.Map
	gate                                            sync.RWMutex
)

type state struct {
	inode, size uint64
	sum         uint32
}

type worker struct {
	c       *client.Client
	dir     string
	names   []string
	files   map[string]state
	doubted map[string]bool
	serial  uint64
}

func note(kind string, text any) {
	words := fmt.Sprint(text)
	if at := strings.LastIndex(words, *root+"/"); at >= 0 && kind != "WRONG" {
		_, words, _ = strings.Cut(words[at:], " ")
	}
	count, _ := notes.LoadOrStore(kind+" "+words[:min(len(words), 160)], new(atomic.Int64))
	count.(*atomic.Int64).Add(1)
}

func complain(format string, args ...any) {
	if wrong.Add(1) <= 10 {
		note("WRONG", fmt.Sprintf(format, args...))
	}
}

func random(n int) string {
	b := make([]byte, n)
	rand.Read(b)
	return base64.RawURLEncoding.EncodeToString(b)[:n]
}

func stateOf(a *meta.Attr) state {
	return state{a.Inode, a.Size, crc32.ChecksumIEEE([]byte(a.Locator))}
}

// settled reports whether a write took effect. One of unknown outcome puts its names beyond use.
func (w *worker) settled(err error, names ...string) bool {
	switch {
	case err == nil:
		confirmed.Add(1)
		now := time.Now().UnixMilli()
		if last := lastOK.Swap(now); last != 0 && now-last > longestGap.Load() {
			longestGap.Store(now - last)
		}
		return true
	case errors.Is(err, meta.OutcomeUnknown):
		unknown.Add(1)
		for _, name := range names {
			w.doubted[name] = true
			delete(w.files, name)
		}
	case errors.Is(err, meta.NotFound) || errors.Is(err, meta.Exists):
		complain("%s/%v: %v", w.dir, names, err)
	default:
		refused.Add(1)
	}
	note("error", err)
	time.Sleep(100 * time.Millisecond)
	return false
}

func (w *worker) pick() (string, bool) {
	for len(w.names) > 0 {
		i := mrand.IntN(len(w.names))
		if _, ok := w.files[w.names[i]]; ok {
			return w.names[i], true
		}
		w.names[i] = w.names[len(w.names)-1]
		w.names = w.names[:len(w.names)-1]
	}
	return "", false
}

func (w *worker) step(s *client.Session) (err error) {
	w.serial++
	old, any := w.pick()
	fresh := fmt.Sprintf("%s-%d", random(6), w.serial)
	content := client.Content{Size: w.serial, Locator: random(*locator)}
	rand.Read(content.Digest[:])
	var a *meta.Attr
	switch dice := mrand.IntN(100); {
	case !any || dice < *creates && len(w.files) < *most:
		if a, err = s.Create(ctx, w.dir+"/"+fresh, 0o644, content); w.settled(err, fresh) {
			w.files[fresh], w.names = state{a.Inode, content.Size, crc32.ChecksumIEEE([]byte(content.Locator))}, append(w.names, fresh)
		}
	case dice >= 100-*removes:
		if err = s.Unlink(ctx, w.dir+"/"+old); w.settled(err, old) {
			delete(w.files, old)
		}
	case dice >= 100-2**removes:
		if err = s.Rename(ctx, w.dir+"/"+old, w.dir+"/"+fresh, 0); w.settled(err, old, fresh) {
			w.files[fresh], w.names = w.files[old], append(w.names, fresh)
			delete(w.files, old)
		}
	case *xattr > 0:
		_, err = s.SetXattr(ctx, w.dir+"/"+old, "user.note", random(*xattr))
		w.settled(err)
	default:
		if _, err = s.SetContent(ctx, w.dir+"/"+old, content); w.settled(err, old) {
			w.files[old] = state{w.files[old].inode, content.Size, crc32.ChecksumIEEE([]byte(content.Locator))}
		}
	}
	if name, ok := w.pick(); ok && err == nil && w.serial%4 == 0 {
		a, err := w.c.Stat(ctx, w.dir+"/"+name)
		if err == nil {
			reads.Add(1)
		}
		if errors.Is(err, meta.NotFound) || err == nil && stateOf(a) != w.files[name] {
			complain("stat %s/%s: %v", w.dir, name, err)
		}
	}
	return err
}

func (w *worker) run() {
	var s *client.Session
	for next := time.Now(); ; {
		perSecond := rate.Load()
		if perSecond == 0 {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		next = next.Add(time.Duration(2 * mrand.Float64() * float64(time.Second) * float64(*workers) / float64(perSecond)))
		if time.Since(next) > 200*time.Millisecond {
			next = time.Now()
		}
		time.Sleep(time.Until(next))
		if s == nil {
			var err error
			if s, err = w.c.OpenSession(ctx, time.Minute); err != nil {
				s = nil
				time.Sleep(200 * time.Millisecond)
				continue
			}
		}
		gate.RLock()
		began := time.Now()
		if rate.Load() != 0 && errors.Is(w.step(s), meta.SessionEnded) {
			s = nil
		}
		longestWait.Store(max(longestWait.Load(), time.Since(began).Milliseconds()))
		gate.RUnlock()
	}
}

func (w *worker) check() (files int, err error) {
	seen := map[string]state{}
	for entry, err := range w.c.List(ctx, w.dir) {
		if err != nil {
			return 0, err
		}
		seen[entry.Name] = stateOf(&entry.Attr)
	}
	for name, want := range w.files {
		if seen[name] != want {
			complain("%s/%s is %v, not %v", w.dir, name, seen[name], want)
		}
	}
	for name := range seen {
		if _, known := w.files[name]; !known && !w.doubted[name] {
			complain("%s/%s should not exist", w.dir, name)
		}
	}
	return len(w.files), nil
}

func must[T any](value T, err error) T {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	return value
}

func main() {
	flag.Parse()
	config := must(client.LoadConfig(*configPath))
	var clients []*client.Client
	for gateway := range 3 {
		clients = append(clients, must(client.Dial(ctx, config, client.Options{Gateway: gateway})))
	}
	s := must(clients[0].OpenSession(ctx, time.Minute))
	var all []*worker
	for i := range *workers {
		w := &worker{c: clients[i%3], dir: fmt.Sprintf("%s/%d-%d", *root, os.Getpid(), i), files: map[string]state{}, doubted: map[string]bool{}}
		must(s.Mkdir(ctx, w.dir, 0o755))
		all = append(all, w)
		go w.run()
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		answer := map[string]any{}
		var n int64
		if _, err := fmt.Sscanf(lines.Text(), "rate %d", &n); err == nil {
			rate.Store(n)
			lastOK.Store(0)
		} else if lines.Text() == "check" {
			before := rate.Swap(0)
			gate.Lock()
			files, unread := 0, 0
			for _, w := range all {
				count, err := w.check()
				for tries := 0; err != nil && tries < 2 && unread == 0; tries++ {
					count, err = w.check()
				}
				if files += count; err != nil {
					note("check", err)
					if unread++; unread > 1 {
						break
					}
				}
			}
			answer["files"], answer["unread"] = files, unread
			gate.Unlock()
			lastOK.Store(0)
			rate.Store(before)
		}
		said := map[string]int64{}
		notes.Range(func(key, count any) bool {
			if len(said) < 8 || strings.HasPrefix(key.(string), "WRONG") {
				said[key.(string)] = count.(*atomic.Int64).Load()
			}
			notes.Delete(key)
			return true
		})
		answer["confirmed"], answer["refused"], answer["unknown"] = confirmed.Load(), refused.Load(), unknown.Load()
		answer["reads"], answer["wrong"], answer["gap_ms"], answer["notes"] = reads.Load(), wrong.Load(), longestGap.Swap(0), said
		answer["wait_ms"] = longestWait.Swap(0)
		json.NewEncoder(os.Stdout).Encode(answer)
	}
}
