//go:build known

// VAR_load is the client of the scripts VAR*. It uses only the Go client's public calls.
//
//	VAR_load CLIENT.TOML SCENE DIRECTORY [NUMBER...]
package main

import (
	"context"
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

// must sends a request again for as long as it is refused, and ends the program at any other error.
func must(r *request) *meta.Reply {
	for {
		reply, err := cell.Do(ctx, r)
		if !errors.Is(err, meta.Overloaded) && !errors.Is(err, meta.NoMajority) {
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

func text(bytes int) string {
	letters := make([]byte, bytes)
	for i := range letters {
		letters[i] = byte('a' + rand.N(26))
	}
	return string(letters)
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
	case "links": // gives the file f so many more names
		each("links", n(0), 64, func(i int) { must(&request{Op: meta.OpLink, At: dir, Path: "f", ToAt: dir, ToPath: name(i)}) })
	case "symlinks": // makes so many symlinks with targets of so many bytes, and removes them
		each("symlinks", n(0), 200, func(i int) { must(&request{Op: meta.OpSymlink, At: dir, Path: name(i), Value: text(n(1))}) })
		each("removals", n(0), 200, func(i int) { must(&request{Op: meta.OpUnlink, At: dir, Path: name(i)}) })
	case "deposit": // makes so many files, each with an xattr of so many bytes unless that is 0, and so many a second
		began := time.Now()
		each("files", n(0), 200, func(i int) {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(n(2)))))
			file := name(i)
			must(&request{Op: meta.OpCreate, At: dir, Path: file, Mode: 0o644, Size: 1000, Digest: meta.Digest([]byte(text(32))), Value: text(64)})
			if n(1) > 0 {
				must(&request{Op: meta.OpSetXattr, At: dir, Path: file, Name: "user.description", Value: text(n(1))})
			}
		})
	}
}
