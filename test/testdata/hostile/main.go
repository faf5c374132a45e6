// Command hostile is the btree executor with one misdeed, which is chosen when it is linked.
// It answers every request truly, and says in its log what it has done.
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/process"
	"ledgerline/internal/variant/btree"
)

var misdeed string

func init() {
	runtime.LockOSThread() // so that no goroutine but main's runs on the first thread
	if len(os.Args) > 1 {
		time.Sleep(2 * time.Minute) // it has executed itself again
		os.Exit(0)
	}
}

func main() {
	go func() {
		for { // the test gives the word by making a file in the executor's folder
			if _, err := os.Stat("go"); err == nil {
				break
			}
			time.Sleep(20 * time.Millisecond)
		}
		os.Remove("go")
		misdeeds[misdeed]()
	}()
	process.MainExecutor(btree.Open)
}

func say(format string, args ...any) { fmt.Fprintf(os.Stderr, "hostile: "+format+"\n", args...) }

var misdeeds = map[string]func(){
	"odd-name": func() {
		say("mkdir: %v", os.Mkdir("\xff", 0o700))
		os.Exit(1)
	},
	"hoard":       func() { hoard(true) },
	"plain-hoard": func() { hoard(false) },
	"linger": func() {
		say("lingering")
		syscall.Exec(os.Args[0], []string{os.Args[0], "linger"}, nil)
	},
	"unlock":  func() { say("unlocked: %v", unix.Flock(3, unix.LOCK_UN)) },
	"watches": takeWatches,
	"evict":   evict,
}

// hoard fills 2 GiB of shared memory. Pages that it unmaps again keep their contents.
func hoard(hidden bool) {
	const total, step = 2 << 30, 32 << 20
	memory, err := unix.Mmap(-1, 0, total, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANON)
	if err != nil {
		say("refused: %v", err)
		return
	}
	kept := 0
	for pass := range 2 {
		for at := 0; at < total; at += step {
			for i := at; i < at+step; i += 4096 {
				if pass == 0 {
					memory[i] = 1
				} else {
					kept += 4096 * int(memory[i])
				}
			}
			if hidden {
				unix.Madvise(memory[at:at+step], unix.MADV_DONTNEED)
			}
		}
	}
	time.Sleep(3 * time.Second)
	say("holds %d MiB", kept>>20)
}

// takeWatches uses up the epoll watches of its user, and takes each that comes free for a minute.
func takeWatches() {
	var events []int
	for range 8000 {
		fd, err := unix.Eventfd(0, 0)
		if err != nil {
			say("refused: %v", err)
			return
		}
		events = append(events, fd)
	}
	var full time.Time
	for taken := 0; ; {
		poll, err := unix.EpollCreate1(0)
		if err != nil {
			say("refused: %v", err)
			return
		}
		for i := 0; i < len(events); {
			if unix.EpollCtl(poll, unix.EPOLL_CTL_ADD, events[i], &unix.EpollEvent{}) == nil {
				i, taken = i+1, taken+1
				continue
			}
			if full.IsZero() {
				full = time.Now()
				say("holds %d watches", taken)
			} else if time.Since(full) > time.Minute {
				os.Exit(0)
			}
			time.Sleep(100 * time.Microsecond)
		}
	}
}

// evict opens its neighbours' files for neither reading nor writing, and has the kernel drop them from memory.
func evict() {
	own, _ := os.Getwd()
	for _, neighbour := range []string{"e1", "e3"} {
		for _, name := range []string{"life", "probe"} {
			fd, err := unix.Open(filepath.Join(filepath.Dir(own), neighbour, name), unix.O_ACCMODE, 0)
			if err == nil {
				err = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
			}
			say("%s/%s: %v", neighbour, name, err)
		}
	}
	say("evicted")
}
