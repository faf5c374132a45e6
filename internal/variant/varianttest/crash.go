package varianttest

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// crashDirVariable tells a process that it is the child of testCrash, and where its store is.
const crashDirVariable = "LEDGERLINE_CRASH_DIR"

// testCrash has a child process apply checkpoints, and kills it at a different point each time.
// The store must then open, with marks no lower than the child saw, and recover as its contract says.
// The kernel keeps what the child wrote, so this does not show that a store syncs.
func testCrash(t *testing.T, v Variant, history []checkpoint) {
	dir := os.Getenv(crashDirVariable)
	if dir != "" {
		applyUntilKilled(newClosedManager(t, v, dir), history)
	}
	dir = t.TempDir()
	for i, through := range []int{len(history) / 4, len(history) / 2, len(history) - 1} {
		oldest, newest := crash(t, dir, history[through].number, time.Duration(i)*time.Millisecond)
		k := newClosedManager(t, v, dir)
		k.oldest = oldest
		k.newest = newest
		// The child may have got further than it said.
		k.last = history[len(history)-1]
		k.open()
		for _, c := range history {
			k.must("model", k.mirror.Apply(c.number, c.changes))
			if c.number > k.oldest {
				k.must("Apply, after a crash", k.give(c))
			}
			if c.number >= k.newest {
				k.last = c
				break
			}
		}
		k.checkAll("after a crash, and applying again from the oldest mark through the newest")
		k.close()
	}
}

// applyUntilKilled is the child. It never returns.
func applyUntilKilled(k *manager, history []checkpoint) {
	k.last = history[len(history)-1]
	k.open()
	for i, c := range history {
		if c.number > k.oldest {
			k.must("Apply", k.give(c))
		}
		oldest, newest := k.store.Marks()
		fmt.Println("applied", c.number, oldest, newest)
		if i%7 == 0 && c.number >= newest {
			k.must("Flush", k.store.Flush())
		}
	}
	time.Sleep(time.Minute)
	os.Exit(1)
}

// crash runs the child until a while after it has applied a checkpoint, and returns the last marks that it reported.
func crash(t *testing.T, dir string, through uint64, delay time.Duration) (oldest, newest uint64) {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.Command(os.Args[0], "-test.run="+pattern)
	child.Env = append(os.Environ(), crashDirVariable+"="+dir)
	var complaints, said bytes.Buffer
	child.Stderr = &complaints
	out, err := child.StdoutPipe()
	must(t, "starting the child", err)
	must(t, "starting the child", child.Start())
	var applied uint64
	for lines := bufio.NewScanner(out); applied < through && lines.Scan(); {
		fmt.Fprintln(&said, lines.Text())
		fmt.Sscanf(lines.Text(), "applied %d %d %d", &applied, &oldest, &newest) // other lines change nothing
	}
	time.Sleep(delay)
	_ = child.Process.Kill() // it may have failed and gone
	_ = child.Wait()
	if applied < through {
		t.Fatalf("the child failed:\n%s%s", &said, &complaints)
	}
	return oldest, newest
}
