package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"ledgerline/internal/core/record"
)

// settle does all the work that is due.
func settle(t *testing.T, s *Store) {
	t.Helper()
	for worked := true; worked; {
		must(t, s.withLog(func() (err error) {
			worked, err = s.tend()
			return err
		}))
	}
}

// abandon stops a store without the lap of Close.
func abandon(t *testing.T, s *Store) {
	t.Helper()
	close(s.closing)
	s.background.Wait()
	must(t, s.closeFiles())
}

func cutPower(t *testing.T, disk *memoryDisk, random *rand.Rand) (after *memoryDisk) {
	t.Helper()
	must(t, disk.change(func() { after = disk.afterPowerCut(random) }))
	return after
}

// powerCut is what a cut left, and the marks that the store had reported by then.
type powerCut struct {
	disk     *memoryDisk
	promised marks
}

// history has the checkpoints of a run, from 1 on, and the records after each, from 0 on.
type history struct {
	checkpoints []record.Batch
	states      []map[string]string
}

// newHistory adds to drawCheckpoint a few records that change again and again, so that a journal and a page often differ about one.
func newHistory(checkpoints uint64) *history {
	h := &history{[]record.Batch{nil}, []map[string]string{{}}}
	for number := uint64(1); number <= checkpoints; number++ {
		random := rand.New(rand.NewPCG(number, 7))
		changes := drawCheckpoint(number)
		for range 60 {
			key := keyOf('e', 100*random.IntN(keysInTable/100))
			changes.Add(record.Change{Key: []byte(key), Value: fmt.Append(nil, number), Deleted: random.IntN(5) == 0})
		}
		state := maps.Clone(h.states[number-1])
		follow(state, drawLoad(number))
		follow(state, changes.Sorted())
		h.checkpoints = append(h.checkpoints, changes.Sorted())
		h.states = append(h.states, state)
	}
	return h
}

// run applies the checkpoints after the oldest mark, and cuts the power at about one change to the disk in so many.
func (h *history) run(t *testing.T, disk *memoryDisk, oneIn int) (cuts []powerCut) {
	var running atomic.Pointer[Store]
	random := rand.New(rand.NewPCG(0, 1))
	disk.changing = func() {
		s := running.Load()
		if s == nil {
			cuts = append(cuts, powerCut{disk.afterPowerCut(random), marks{}})
		} else if random.IntN(oneIn) == 0 {
			cuts = append(cuts, powerCut{disk.afterPowerCut(random), *s.marks.Load()})
		}
	}
	s := mustOpen(t, disk)
	running.Store(s)
	oldest, _ := s.Marks()
	for number := oldest + 1; number < uint64(len(h.checkpoints)); number++ {
		if len(drawLoad(number)) > 0 {
			must(t, s.Load(drawLoad(number)))
		}
		must(t, s.Apply(number, h.checkpoints[number]))
		switch {
		case number%16 == 0:
			must(t, s.Flush())
		case number%3 == 0:
			must(t, s.withLog(s.nextPass))
		case number%2 == 0:
			settle(t, s)
		}
	}
	must(t, s.Close())
	return cuts
}

// check recovers as the host does.
func (h *history) check(t *testing.T, c powerCut) {
	s := mustOpen(t, c.disk)
	found := *s.marks.Load()
	if found.oldest < c.promised.oldest || found.newest < c.promised.newest {
		t.Fatalf("the marks fell from %v to %v", c.promised, found)
	}
	for number := found.oldest + 1; number <= found.newest; number++ {
		must(t, s.Apply(number, h.checkpoints[number]))
	}
	got, err := contents(s)
	must(t, err)
	abandon(t, s)
	// What was loaded after the oldest mark may have reached the disk, or not.
	isUnsure := func(key, _ string) bool { return key[0] == 'n' && key >= keyOf('n', 10*int(found.oldest+1)) }
	want := maps.Clone(h.states[found.newest])
	maps.DeleteFunc(got, isUnsure)
	maps.DeleteFunc(want, isUnsure)
	if !maps.Equal(got, want) {
		t.Fatalf("a store with marks %v has other records than the newer checkpoint", found)
	}
}

func TestPowerCutAtAnyMoment(t *testing.T) {
	const checkpoints = 40
	h := newHistory(checkpoints)
	cuts := h.run(t, newMemoryDisk(), 8)
	// A store that has crashed must bear another crash.
	again := cutPower(t, cuts[len(cuts)*3/4].disk, rand.New(rand.NewPCG(1, 1)))
	for _, c := range append(cuts, h.run(t, again, 8)...) {
		h.check(t, c)
	}
}

func put(key, value string) (changes record.Batch) {
	changes.Put([]byte(key), []byte(value))
	return changes
}

func rewriteNow(t *testing.T, s *Store, key string) {
	t.Helper()
	must(t, s.withLog(func() error { return s.rewriteAt([]string{key}) }))
}

// The middle value never reaches a journal, so the first must not be replayed over its page. The last must be.
func TestReplayTellsWhichIsNewerOfAPageAndAFrame(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 8))
	disk := newMemoryDisk()
	for number, value := range []string{1: "journalled", 2: "only in a page", 3: "journalled again", 4: "in another page"} {
		if number == 0 {
			continue
		}
		s := mustOpen(t, disk)
		must(t, s.Apply(uint64(number), put("e1", value)))
		if number%2 == 0 {
			rewriteNow(t, s, "e1")
		}
		must(t, s.Flush())
		abandon(t, s)
		disk = cutPower(t, disk, random)
		s = mustOpen(t, disk)
		got, err := contents(s)
		must(t, err)
		abandon(t, s)
		if got["e1"] != value {
			t.Fatalf("got %q for %q", got["e1"], value)
		}
	}
}

func TestReplayWritesNothingAndLeavesOutWhatPagesHave(t *testing.T) {
	disk := newMemoryDisk()
	s, err := Open(Options{Disk: disk, Reader: memoryReader{disk}, MemoryBytes: 1 << 30})
	must(t, err)
	must(t, errors.Join(s.Apply(1, put("e1", "in both")), s.Apply(2, put("p1", "journalled")), s.Flush()))
	rewriteNow(t, s, "e1")
	must(t, s.Flush())
	abandon(t, s)
	changes := 0
	disk.changing = func() { changes++ }
	s = mustOpen(t, disk)
	abandon(t, s)
	// Open syncs the folder.
	if changes != 1 || s.tables['e'].find("e1").delta() != "" || s.tables['p'].find("p1").delta().count() != 1 {
		t.Errorf("%d changes to the disk, and %d bytes of deltas", changes, s.deltaBytes.Load())
	}
}

func TestShortLivedValuesNeverReachTheDisk(t *testing.T) {
	disk := newMemoryDisk()
	s := mustOpen(t, disk)
	must(t, s.withLog(func() error {
		err := s.Apply(1, put("e1", "fleeting"))
		s.beginPass()
		return errors.Join(err, s.Apply(2, put("e1", "lasting")), s.finishPass())
	}))
	if oldest, newest := s.Marks(); oldest < 1 || newest != 2 {
		t.Errorf("the marks are %d and %d", oldest, newest)
	}
	must(t, s.Flush())
	abandon(t, s)
	var all string
	for _, file := range disk.names {
		all += string(file.data)
	}
	if strings.Contains(all, "fleeting") || !strings.Contains(all, "lasting") {
		t.Errorf("the files hold %q", all)
	}
}

// The lock of the log stands for a write that the device keeps waiting.
func TestOnlyMemoryMakesApplyWaitForTheDisk(t *testing.T) {
	disk := newMemoryDisk()
	s := mustOpen(t, disk)
	s.logMu.Lock()
	number := uint64(1)
	for ; s.deltaBytes.Load() <= s.maxDeltaBytes; number++ {
		must(t, s.Apply(number, drawCheckpoint(number)))
	}
	done := make(chan error)
	go func() { done <- s.Apply(number, nil) }()
	for disk.pressed.Load() != 1.0 {
		runtime.Gosched()
	}
	s.logMu.Unlock()
	must(t, errors.Join(<-done, s.Close()))
}

func TestAnIdleStoreMovesItsMarksInTwoPeriods(t *testing.T) {
	disk := newMemoryDisk()
	s := mustOpen(t, disk)
	must(t, s.Apply(1, put("e1", "alone")))
	for range 2 {
		s.logMu.Lock()
		s.mu.Lock()
		s.pass.began = s.pass.began.Add(-passPeriod)
		s.mu.Unlock()
		s.logMu.Unlock()
		settle(t, s)
	}
	if oldest, _ := s.Marks(); oldest != 1 {
		t.Errorf("the oldest mark is %d", oldest)
	}
	must(t, s.Close())
}
