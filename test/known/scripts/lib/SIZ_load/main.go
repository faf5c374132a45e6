//go:build known

// SIZ_load is the client of the scripts SIZ*. It uses only the Go client's public calls.
//
//	SIZ_load CLIENT.TOML SCENE DIRECTORY [NUMBER...]
package main

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

type request = meta.Request

var (
	ctx  = context.Background()
	cell *client.Client
)

func check(what any, err error) {
	if err != nil {
		fmt.Println("failed:", what, err)
		os.Exit(2)
	}
}

// must sends a request until it is answered. Every request here can be repeated.
func must(r *request) *meta.Reply {
	for again := false; ; again = true {
		reply, err := cell.Do(ctx, r)
		if again && (errors.Is(err, meta.Exists) || errors.Is(err, meta.NotFound)) {
			return reply
		}
		if !errors.Is(err, meta.Overloaded) && !errors.Is(err, meta.NoMajority) && !errors.Is(err, meta.OutcomeUnknown) {
			check(r.Op, err)
			return reply
		}
		time.Sleep(time.Duration(50+rand.N(200)) * time.Millisecond)
	}
}

// each does n things in ascending order, so many at a time.
func each(what string, n, atOnce int, do func(i int)) {
	began := time.Now()
	var next atomic.Int64
	var workers sync.WaitGroup
	for range atOnce {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
	fmt.Printf("%s: %d in %.1f s\n", what, n, time.Since(began).Seconds())
}

func name(i int) string { return fmt.Sprintf("%08d", i) }

func noise(length int) string {
	b := make([]byte, length)
	crand.Read(b)
	for i := range b {
		b[i] = max(b[i], 1)
	}
	return string(b)
}

func main() {
	config, err := client.LoadConfig(os.Args[1])
	check("config", err)
	cell, err = client.Dial(ctx, config, client.Options{Patience: 30 * time.Second})
	check("dial", err)
	dir := must(&request{Op: meta.OpStat, Path: os.Args[3]}).Attr.Inode
	n := func(i int) int {
		number, _ := strconv.Atoi(os.Args[4+i])
		return number
	}
	switch os.Args[2] {
	case "files": // makes so many empty files, numbered from the second number
		each("files", n(0), 3000, func(i int) { must(&request{Op: meta.OpCreate, At: dir, Path: name(n(1) + i), Mode: 0o644}) })
	case "symlinks": // makes so many symlinks, with targets of so many bytes
		each("symlinks", n(0), 200, func(i int) { must(&request{Op: meta.OpSymlink, At: dir, Path: name(i), Value: noise(n(1))}) })
	case "exchange": // exchanges those in pairs until it is stopped, which makes large checkpoints from a small log
		each("exchanges", 1<<40, 2000, func(i int) {
			must(&request{Op: meta.OpRename, Flags: meta.Exchange, At: dir, Path: name(2 * i % n(0)), ToAt: dir, ToPath: name((2*i + 1) % n(0))})
		})
	case "swap": // exchanges so many empty files in pairs, so many times
		each("exchanges", n(1), 2000, func(i int) {
			must(&request{Op: meta.OpRename, Flags: meta.Exchange, At: dir, Path: name(2 * i % n(0)), ToAt: dir, ToPath: name((2*i + 1) % n(0))})
		})
	case "crowd": // has so many clients each keep a session of so many seconds, and prints every second how many have lost it
		var lost atomic.Int64
		each("clients", n(0), 64, func(i int) {
			c, err := client.Dial(ctx, config, client.Options{Gateway: i, Patience: 30 * time.Second})
			check("dial", err)
			session, err := c.OpenSession(ctx, time.Duration(n(1))*time.Second)
			check("session", err)
			go func() {
				<-session.Lost()
				lost.Add(1)
			}()
		})
		for range time.Tick(time.Second) {
			fmt.Println("lost", lost.Load())
		}
	case "probe": // writes 20 times a second, and prints the worst wait of each second
		for {
			var worst time.Duration
			var failed error
			for began := time.Now(); time.Since(began) < time.Second; time.Sleep(50 * time.Millisecond) {
				sent := time.Now()
				_, err := cell.Do(ctx, &request{Op: meta.OpSetAttr, At: dir, Set: meta.SetMtime, Mtime: 1})
				worst, failed = max(worst, time.Since(sent)), errors.Join(failed, err)
			}
			fmt.Println(worst.Milliseconds(), failed)
		}
	}
}
