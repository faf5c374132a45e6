package varianttest

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"ledgerline/internal/variant/btree"
)

// The kernel tells a failed write once to each open file, whichever part of the file the caller waits for.
// Of two threads that wait on one descriptor, the one whose bytes were lost may hear nothing, and commit them.
func TestAStoreNeverWaitsTwiceAtOnceOnOneDescriptor(t *testing.T) {
	if dir := os.Getenv(crashDirVariable); dir != "" {
		k := newClosedManager(t, Variant{Name: "btree", Open: btree.Open}, dir)
		k.open()
		history := makeHistory(t)
		for i := range 4 * len(history) {
			k.must("Apply", k.apply(checkpoint{number: uint64(i + 1), changes: history[i%len(history)].changes}))
			if i%3 == 2 {
				k.flush()
			}
		}
		return
	}
	if err := exec.Command("strace", "true").Run(); err != nil {
		t.Skip("strace is missing, or may not trace: ", err)
	}
	trace := filepath.Join(t.TempDir(), "trace")
	child := exec.Command("strace", "-f", "-qq", "-o", trace, "-e", "signal=none", "-e", "trace=sync_file_range,fsync,fdatasync",
		"-e", "inject=sync_file_range:delay_enter=50000", os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), crashDirVariable+"="+t.TempDir())
	printed, err := child.CombinedOutput()
	must(t, "the child, which said "+string(printed), err)
	calls, err := os.ReadFile(trace)
	must(t, "reading the trace", err)

	// A line begins a call on a descriptor, which it may leave unfinished, or it ends its thread's call.
	line := regexp.MustCompile(`(?m)^(\d+) +(?:<\.\.\.|\w+\((\d+).*?(<unfinished \.\.\.>)?$)`)
	waiting := map[string]string{}
	for _, parts := range line.FindAllStringSubmatch(string(calls), -1) {
		thread, descriptor, unfinished := parts[1], parts[2], parts[3] != ""
		delete(waiting, thread)
		for _, other := range waiting {
			if other == descriptor {
				t.Fatalf("two threads wait on one descriptor: %s", parts[0])
			}
		}
		if unfinished {
			waiting[thread] = descriptor
		}
	}
}
