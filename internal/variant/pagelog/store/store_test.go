package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

func openOn(disk *memoryDisk) (*Store, error) {
	return Open(Options{Disk: disk, Reader: memoryReader{disk}, MemoryBytes: 4 << 20, Filtered: "de", Favoured: "d", Packed: "de"})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t *testing.T, disk *memoryDisk) *Store {
	t.Helper()
	s, err := openOn(disk)
	must(t, err)
	return s
}

const keysInTable = 20_000

func keyOf(table byte, n int) string { return fmt.Sprintf("%c%06d", table, n) }

// drawCheckpoint changes scattered records, and puts or deletes a long row of them, so that pages split, join and are cleaned.
func drawCheckpoint(number uint64) (changes record.Batch) {
	random := rand.New(rand.NewPCG(number, 0))
	value := func() []byte { return bytes.Repeat([]byte{byte(number)}, random.IntN(200)) }
	for range 40 {
		changes.Put([]byte(keyOf("dep"[random.IntN(3)], random.IntN(keysInTable))), value())
	}
	table := "dep"[random.IntN(3)]
	first := random.IntN(keysInTable)
	for n := first; n < first+2500; n++ {
		changes.Add(record.Change{Key: []byte(keyOf(table, n)), Value: value(), Deleted: number%3 == 0})
	}
	changes.Put([]byte(keyOf('y', random.IntN(8))), make([]byte, random.IntN(64<<10)))
	return changes.Sorted()
}

// drawLoad returns what is loaded before a checkpoint.
func drawLoad(number uint64) (records record.Batch) {
	if number%5 == 0 {
		records.Put([]byte(keyOf('n', 10*int(number))), []byte("loaded"))
	}
	return records
}

func follow(state map[string]string, changes record.Batch) {
	for c := range changes.All() {
		state[string(c.Key)] = string(c.Value)
		if c.Deleted {
			delete(state, string(c.Key))
		}
	}
}

func contents(s *Store) (map[string]string, error) {
	state := map[string]string{}
	err := s.Scan("", shelf.Top, func(key, value string) bool {
		state[strings.Clone(key)] = value
		return true
	})
	return state, err
}

// TestReadsWhilePagesMove reads records that never change, while their neighbours do.
func TestReadsWhilePagesMove(t *testing.T) {
	disk := newMemoryDisk()
	s := mustOpen(t, disk)
	const every = 50
	var steady record.Batch
	for n := 0; n < keysInTable; n += every {
		steady.Put([]byte(keyOf('e', n)+"!"), []byte("steady"))
	}
	must(t, s.Load(steady))
	var done atomic.Bool
	var readers sync.WaitGroup
	for seed := range uint64(3) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 5))
			r := s.NewReader(new(text.Arena))
			for !done.Load() && !t.Failed() {
				n := every * random.IntN(keysInTable/every-10)
				value := r.Get(keyOf('e', n) + "!")
				lookups := []Lookup{{Key: keyOf('e', n+5*every) + "!"}}
				r.Fetch(lookups)
				seen := 0
				r.Scan(keyOf('e', n), keyOf('e', n+10*every), 100, func(key, _ string) bool {
					seen += strings.Count(key, "!")
					return true
				})
				if value != "steady" || lookups[0].Value != "steady" || seen != 10 || r.Err != nil {
					t.Errorf("at %d: got %q, scanned %d of 10, error %v", n, value, seen, r.Err)
				}
			}
		})
	}
	for number := uint64(1); number <= 150; number++ {
		must(t, s.Apply(number, drawCheckpoint(number)))
	}
	done.Store(true)
	readers.Wait()
	must(t, s.Close())

	common := s.tables['e'].cache
	accounted := common.spareBytes + int64(len(common.queue))*ticketBytes
	for _, name := range "epy" {
		s.tables[name].index.Load().each("", func(at slot) bool {
			accounted += int64(len(at.peek()))
			return true
		})
	}
	if accounted != 4<<20/commonShare+common.borrowedBytes || common.spareBytes < -maxPageBytes*2 {
		t.Errorf("the cache accounts for %d bytes, and has %d to spare", accounted, common.spareBytes)
	}

	var diskBytes int64
	for _, file := range disk.names {
		diskBytes += int64(len(file.data))
	}
	liveBytes := s.log.liveBytes.Load()
	if diskBytes > liveBytes*3/2+2*minSegmentBytes {
		t.Errorf("the log has %d bytes, for %d in current pages", diskBytes, liveBytes)
	}
}

func TestLoadReplacesWhatTheJournalHad(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	var old, fresh record.Batch
	old.Put([]byte("e1"), []byte("old"))
	fresh.Put([]byte("e1"), []byte("fresh"))
	disk := newMemoryDisk()
	for _, write := range []func(*Store) error{
		func(s *Store) error { return s.Apply(1, old) },
		func(s *Store) error { return s.Load(fresh) },
	} {
		s := mustOpen(t, disk)
		must(t, errors.Join(write(s), s.Flush()))
		disk = disk.afterPowerCut(random)
		must(t, s.Close())
	}
	s := mustOpen(t, disk)
	got, err := contents(s)
	must(t, errors.Join(err, s.Close()))
	if got["e1"] != "fresh" {
		t.Fatalf("got %q", got)
	}
}

func TestDamageIsNeverServed(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	disk := newMemoryDisk()
	s := mustOpen(t, disk)
	must(t, s.Apply(1, drawCheckpoint(1)))
	must(t, s.Close())
	s = mustOpen(t, disk)
	var few record.Batch
	few.Put([]byte("e1"), []byte("in the journal"))
	must(t, errors.Join(s.Apply(3, few), s.Flush()))
	sound := disk.afterPowerCut(random)
	must(t, s.Close())

	damages := map[string]func(*memoryDisk, string){
		"removed":   func(d *memoryDisk, name string) { delete(d.names, name) },
		"cut short": func(d *memoryDisk, name string) { d.names[name].data = d.names[name].data[:len(d.names[name].data)-1] },
		"first bit": func(d *memoryDisk, name string) { d.names[name].data[0] ^= 1 },
		"last bit":  func(d *memoryDisk, name string) { d.names[name].data[len(d.names[name].data)-1] ^= 0x80 },
	}
	for name := range sound.names {
		for what, damage := range damages {
			damaged := sound.afterPowerCut(random)
			damage(damaged, name)
			s, err := openOn(damaged)
			if err == nil {
				_, err = contents(s)
				_ = s.Close()
			}
			if !errors.Is(err, variant.ErrCorrupt) {
				t.Errorf("%s, %s: %v", name, what, err)
			}
		}
	}
}

func TestForeignFormatIsLeftAlone(t *testing.T) {
	for name, data := range map[string][]byte{
		manifestName:  appendChecksum([]byte("ledgerline page log 1000\n"), 0),
		"000001.vlog": []byte("another engine's"),
	} {
		disk := newMemoryDisk()
		disk.names[name] = &memoryFile{disk, slices.Clone(data), len(data), nil}
		disk.changing = func() { t.Errorf("%s: the folder was changed", name) }
		_, err := openOn(disk)
		if !errors.Is(err, variant.ErrForeignFormat) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
