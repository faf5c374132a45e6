//go:build known

// RN_kind is the client of the script RN2. $KIND chooses the call that follows each removal of a link.
//
//	RN_kind CLIENT.TOML SCENE [NUMBER...]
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

// links gives a file many names, and then removes them in order for so many seconds. After each removal it touches the file.
func links(count, nameBytes, atOnce, seconds int, byNumber bool) {
	dir := must(&request{Op: meta.OpMkdir, Path: fmt.Sprint("links", os.Getpid()), Mode: 0o755}).Attr.Inode
	file := must(&request{Op: meta.OpCreate, At: dir, Path: "original", Mode: 0o644}).Attr.Inode
	name := func(i int) string { return fmt.Sprintf("%06d", i) + strings.Repeat("x", nameBytes-6) }
	each("links", count, 200, func(_, i int) {
		must(&request{Op: meta.OpLink, At: dir, Path: "original", ToAt: dir, ToPath: name(i)})
	})
	time.Sleep(3 * time.Second)
	fmt.Println("trigger")
	touch := request{Op: meta.OpSetAttr, At: dir, Path: "original", Set: meta.SetMtimeNow}
	if byNumber {
		touch.At, touch.Path = file, ""
	}
	end := time.Now().Add(time.Duration(seconds) * time.Second)
	each("removals", count, atOnce, func(_, i int) {
		if time.Now().Before(end) {
			_, _ = once(&request{Op: meta.OpUnlink, At: dir, Path: name(i)})
			switch os.Getenv("KIND") {
			case "queue":
				_, _ = once(&request{Op: meta.OpLink, At: file, ToAt: dir, ToPath: name(count + i)})
			default:
				_, _ = once(new(touch))
			}
		}
	})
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
	case "links":
		links(n(0), n(1), n(2), n(3), n(4) != 0)
	}
}
