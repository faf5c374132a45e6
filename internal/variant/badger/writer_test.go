package badger

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/core/record"
)

func never(*chapter) bool { return false }

// A crash may come between the commit of a fold and the removal of its delta.
func TestDeltaOfAnEarlierBaseIsIgnored(t *testing.T) {
	dir := t.TempDir()
	s := openIn(t, dir)
	check(t, errors.Join(s.Apply(1, xattrs(0, 100, 1, "first")), s.Flush()))
	check(t, errors.Join(s.Apply(2, xattrs(0, 100, 1, "second")), s.flush(never)))
	check(t, s.Apply(3, xattrs(0, 100, 1, "third")))
	check(t, s.write(func() error {
		_, err := s.writer.fold([]byte{xattrTable})
		s.writer.deltaWrites = nil
		return errors.Join(err, s.writer.commit(), s.writer.raiseOldestMark())
	}))
	check(t, s.Close())
	s = openIn(t, dir)
	defer s.Close()
	got, err := scanAll(s)
	if check(t, err); !bytes.Equal(got, xattrs(0, 100, 1, "third")) {
		t.Fatalf("got %q", got[:40])
	}
}

func TestOldestMarkWaitsForEveryPatch(t *testing.T) {
	s := openIn(t, t.TempDir())
	defer s.Close()
	var event record.Batch
	event.Put(encoder{eventTable}.be64(1), nil)
	expect := func(swept byte, want uint64) {
		t.Helper()
		_, err := s.writer.sweep([]byte{swept}, 1, never)
		check(t, errors.Join(err, s.writer.raiseOldestMark()))
		if oldest, _ := s.Marks(); oldest != want {
			t.Fatalf("the oldest mark is %d, want %d", oldest, want)
		}
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	check(t, errors.Join(s.Apply(1, event), s.Apply(2, xattrs(0, 1, 1, "")), s.Apply(3, event)))
	expect(inodeTable, 0)
	expect(eventTable, 1)
	expect(xattrTable, 3)
}

// Deleted entries must not be left for every List to pass until the sweep comes.
func TestDeletionsAreFoldedOutOfTurn(t *testing.T) {
	const records = 100_000
	s := openIn(t, t.TempDir())
	defer s.Close()
	check(t, errors.Join(s.Apply(1, xattrs(0, records, 1, "v")), s.Flush()))
	heavy := s.index.patch(2, deletions(xattrs(0, records, 1, "")))
	check(t, s.write(func() error { return s.writer.foldHeavy(heavy) }))
	chapters, left := s.index.contents.Load().chapters, 0
	for i := range chapters {
		c := chapters[i].Load()
		left += c.fresh.changes + c.delta.changes + c.base.changes
	}
	if left > 0 {
		t.Fatalf("%d changes remain", left)
	}
}

func diskBytes(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // Badger may remove a file meanwhile.
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}

// Records come and go at a constant number, each checkpoint standing for a whole
// sweep, until the store has written fifty times its size. Meanwhile another
// goroutine reads some that never change, and that are not resident, from files
// that are being collected.
func TestChurnLevelsOff(t *testing.T) {
	const lasting, window, step, checkpoints = 200, 2000, 100, 200
	dir, value := t.TempDir(), strings.Repeat("v", 1000)
	s := openIn(t, dir)
	defer s.Close()
	s.writing.Lock()
	s.maxResidentBytes = 0
	s.index.roomBytes.Store(0)
	s.writing.Unlock()
	check(t, errors.Join(s.Apply(1, xattrs(0, lasting+window, 1, value)), s.Flush()))
	firstPlace := s.index.find([]byte{xattrTable}).base.address
	var done atomic.Bool
	var reading errgroup.Group
	reading.Go(func() error { return readUntil(&done, s, lasting, value) })
	defer func() {
		done.Store(true)
		check(t, reading.Wait())
	}()
	for i := uint64(0); i < checkpoints; i++ {
		start := lasting + i*step
		changes := append(deletions(xattrs(start, start+step, 1, "")), xattrs(start+step, start+window, 20, value)...)
		check(t, s.Apply(i+2, append(changes, xattrs(start+window, start+window+step, 1, value)...)))
		check(t, s.flush(isRipe))
		check(t, s.write(s.writer.collect))
	}
	// Badger compacts in the background, and only then knows what to collect.
	const mostDiskBytes = 80 << 20 // more than a memtable hides, with the file being written
	for began := time.Now(); diskBytes(s.bases.log.dir) > mostDiskBytes || s.index.find([]byte{xattrTable}).base.address == firstPlace; {
		if time.Sleep(10 * time.Millisecond); time.Since(began) > time.Minute {
			t.Fatalf("%d bytes remain on disk", diskBytes(s.bases.log.dir))
		}
	}
	chapters, patches, resident := s.index.count(), s.index.patchBytes.Load(), s.index.residentBytes.Load()
	if chapters > 40 || patches != 0 || resident > 64<<10 {
		t.Errorf("%d chapters take %d and %d bytes of memory", chapters, patches, resident)
	}
}

func readUntil(done *atomic.Bool, s *store, records uint64, value string) error {
	for ; !done.Load(); time.Sleep(time.Millisecond) {
		v, key, scanned := newView(s, nil, nil), encoder{xattrTable}.be64(rand.N(records)).byte('a'), uint64(0)
		got, _ := v.get(key)
		v.fail(s.scan(&v.merger, nil, encoder{xattrTable}.be64(records), func(key, _ []byte) bool {
			scanned++
			return keyNumber(key) == scanned-1
		}))
		if v.err != nil || string(got) != value || scanned != records {
			return errors.Join(errors.New("a lasting record is missing"), v.err)
		}
	}
	return nil
}
