//go:build known

// X_load is the client of the script RN1. It uses only the Go client's public calls.
//
//	X_load CLIENT.TOML SCENE [NUMBER...]
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

type request = meta.Request

var (
	ctx   = context.Background()
	cell  *client.Client
	mu    sync.Mutex
	codes = map[string]int{}
)

// once sends a request, and counts its answer.
func once(r *request) (*meta.Reply, error) {
	reply, err := cell.Do(ctx, r)
	code := meta.OK
	errors.As(err, &code)
	mu.Lock()
	codes[code.String()]++
	mu.Unlock()
	return reply, err
}

// must sends a request again for as long as it is refused, and ends the program at any other error.
func must(r *request) *meta.Reply {
	for {
		reply, err := once(r)
		if err == nil {
			return reply
		}
		if !errors.Is(err, meta.Overloaded) && !errors.Is(err, meta.NoMajority) {
			fmt.Println("failed:", r.Op, err)
			os.Exit(2)
		}
		time.Sleep(time.Duration(50+rand.N(200)) * time.Millisecond)
	}
}

// each does n things in ascending order, so many at a time.
func each(what string, n, atOnce int, do func(worker, i int)) {
	began := time.Now()
	var next atomic.Int64
	var workers sync.WaitGroup
	for w := range atOnce {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(w, i)
			}
		})
	}
	workers.Wait()
	fmt.Printf("%s: %d in %.1f s %v\n", what, n, time.Since(began).Seconds(), codes)
	clear(codes)
}

// litter makes files with long names and locators, and removes them into the trash.
func litter(count, nameBytes, locatorBytes int) {
	dir := must(&request{Op: meta.OpMkdir, Path: fmt.Sprint("litter", os.Getpid()), Mode: 0o755}).Attr.Inode
	name := func(i int) string { return fmt.Sprintf("%07d", i) + strings.Repeat("x", nameBytes-7) }
	each("creates", count, 500, func(_, i int) {
		must(&request{Op: meta.OpCreate, At: dir, Path: name(i), Mode: 0o644, Size: 1, Digest: meta.Digest{1}, Value: strings.Repeat("l", locatorBytes)})
	})
	each("removals", count, 500, func(_, i int) { must(&request{Op: meta.OpUnlink, At: dir, Path: name(i)}) })
}

func main() {
	config, err := client.LoadConfig(os.Args[1])
	if err == nil {
		cell, err = client.Dial(ctx, config, client.Options{})
	}
	if err != nil {
		fmt.Println("failed:", err)
		os.Exit(2)
	}
	n := func(i int) int {
		number, _ := strconv.Atoi(os.Args[3+i])
		return number
	}
	switch os.Args[2] {
	case "litter":
		litter(n(0), n(1), n(2))
	}
}
