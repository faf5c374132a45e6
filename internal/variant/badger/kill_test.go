package badger

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"ledgerline/internal/core/record"
)

const victimDirVariable = "LEDGERLINE_BADGER_VICTIM_DIR"

// windowChanges moves a window of records on, so that every checkpoint splits
// chapters, rewrites some and removes others.
func windowChanges(checkpoint uint64) (b record.Batch) {
	const step, width = 1000, 5000
	start := checkpoint * step
	for c := range xattrs(start-step, start, 1, "").All() {
		b.Delete(c.Key)
	}
	return append(b, xattrs(start, start+width, 1+checkpoint%3, fmt.Sprint("checkpoint ", checkpoint))...)
}

// TestKill kills a process that is writing, and recovers its store as the host does.
func TestKill(t *testing.T) {
	if dir := os.Getenv(victimDirVariable); dir != "" {
		writeUntilKilled(t, dir)
	}
	dir := t.TempDir()
	for attempt := range 6 {
		promised := killWriter(t, dir, 5+attempt)
		s := openIn(t, dir)
		oldest, newest := s.Marks()
		if oldest < promised {
			t.Fatalf("the oldest mark fell from %d to %d", promised, oldest)
		}
		var history []record.Batch
		for checkpoint := uint64(1); checkpoint <= newest; checkpoint++ {
			if history = append(history, windowChanges(checkpoint)); checkpoint > oldest {
				check(t, s.Apply(checkpoint, windowChanges(checkpoint)))
			}
		}
		var want record.Batch
		for c := range record.Merge(history...).All() {
			if !c.Deleted {
				want.Add(c)
			}
		}
		got, err := scanAll(s)
		check(t, err)
		check(t, s.Close())
		if !bytes.Equal(got, want) {
			t.Fatalf("the records differ after applying checkpoints %d to %d again", oldest+1, newest)
		}
	}
}

// writeUntilKilled prints the oldest mark after each checkpoint.
func writeUntilKilled(t *testing.T, dir string) {
	s := openIn(t, dir)
	checkpoint, _ := s.Marks()
	for {
		checkpoint++
		if check(t, s.Apply(checkpoint, windowChanges(checkpoint))); checkpoint%4 == 0 {
			check(t, s.Flush())
		}
		oldest, _ := s.Marks()
		fmt.Println(oldest)
	}
}

func killWriter(t *testing.T, dir string, afterCheckpoints int) (oldest uint64) {
	victim := exec.Command(os.Args[0], "-test.run=^TestKill$")
	victim.Env = append(os.Environ(), victimDirVariable+"="+dir)
	pipe, err := victim.StdoutPipe()
	check(t, err)
	check(t, victim.Start())
	defer victim.Wait()
	defer victim.Process.Kill()
	marks := bufio.NewReader(pipe)
	for range afterCheckpoints {
		_, err := fmt.Fscanln(marks, &oldest)
		check(t, err)
	}
	return oldest
}
