package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/text"
)

// scatteredStore takes a few changes to many pages of a filtered table and of another, and a whole lap after each checkpoint.
type scatteredStore struct {
	*Store
	t      *testing.T
	random *rand.Rand
	want   map[string]string
	number uint64
}

const scatteredKeys = 3000

func newScatteredStore(t *testing.T, disk *memoryDisk) *scatteredStore {
	s := &scatteredStore{Store: mustOpen(t, disk), t: t, random: rand.New(rand.NewPCG(9, 9)), want: map[string]string{}}
	var records record.Batch
	for _, table := range []byte("ep") {
		for n := 0; n < scatteredKeys; n += 2 {
			records.Put([]byte(keyOf(table, n)), bytes.Repeat([]byte{byte(n)}, 80))
		}
	}
	must(t, s.Load(records))
	follow(s.want, records)
	return s
}

func (s *scatteredStore) drawKey() string {
	return keyOf("ep"[s.random.IntN(2)], s.random.IntN(scatteredKeys))
}

func (s *scatteredStore) drawChanges(count int) (changes record.Batch) {
	for range count {
		changes.Add(record.Change{Key: []byte(s.drawKey()), Value: fmt.Appendf(nil, "%80d", s.random.Int()), Deleted: s.random.IntN(3) == 0})
	}
	changes = changes.Sorted()
	follow(s.want, changes)
	return changes
}

func (s *scatteredStore) change(count int) {
	s.number++
	must(s.t, s.Apply(s.number, s.drawChanges(count)))
}

func (s *Store) supplementedPages() (count int) {
	for i := range s.tables {
		s.tables[i].index.Load().each("", func(at slot) bool {
			_, l := at.read()
			count += int(min(l.supplement.bytes, 1))
			return true
		})
	}
	return count
}

// checkReads reads in every way, with pages that are cached and pages that are not.
func (s *scatteredStore) checkReads() {
	s.t.Helper()
	r := s.NewReader(new(text.Arena))
	lookups := make([]Lookup, 200)
	for i := range lookups {
		lookups[i].Key = s.drawKey()
	}
	r.Fetch(lookups)
	for _, l := range lookups {
		key := s.drawKey()
		if l.Value != s.want[l.Key] || r.Get(key) != s.want[key] {
			s.t.Fatalf("checkpoint %d: %s or %s is wrong", s.number, l.Key, key)
		}
	}
	keys := slices.Sorted(maps.Keys(s.want))
	for range 20 {
		start := s.drawKey()
		end := start[:len(start)-2] + "99"
		from, _ := slices.BinarySearch(keys, start)
		to, _ := slices.BinarySearch(keys, end)
		var got []string
		r.Scan(start, end, 10, func(key, value string) bool {
			got = append(got, strings.Clone(key))
			return value == s.want[key]
		})
		if !slices.Equal(got, keys[from:to]) {
			s.t.Fatalf("checkpoint %d: the scan from %s is wrong", s.number, start)
		}
	}
	must(s.t, r.Err)
}

func TestReadsSeeSupplementsAndDeltasOverThem(t *testing.T) {
	disk := newMemoryDisk()
	s := newScatteredStore(t, disk)
	supplemented := 0
	for turn := range 60 {
		s.change(150)
		s.checkReads()
		must(t, s.withLog(s.sweep))
		s.checkReads()
		supplemented += s.supplementedPages()
		if turn%10 != 9 {
			continue
		}
		must(t, s.Flush())
		abandon(t, s.Store)
		disk = cutPower(t, disk, s.random)
		s.Store = mustOpen(t, disk)
		must(t, s.Load(s.drawChanges(20)))
		got, err := contents(s.Store)
		must(t, err)
		if !maps.Equal(got, s.want) {
			t.Fatalf("checkpoint %d: a reopened store has other records", s.number)
		}
	}
	must(t, s.Close())
	if supplemented < 1000 {
		t.Errorf("the laps left only %d supplements", supplemented)
	}
}

// Whichever of its two segments is cleaned, a page keeps both its parts.
func TestCleaningKeepsSupplements(t *testing.T) {
	for _, ofSupplement := range []bool{false, true} {
		disk := newMemoryDisk()
		s := newScatteredStore(t, disk)
		must(t, s.Flush())
		s.change(150)
		must(t, s.withLog(s.sweep))
		s.change(50)
		must(t, s.withLog(func() error {
			numbers := slices.Sorted(maps.Keys(s.log.uses))
			victim := s.log.uses[numbers[0]]
			if ofSupplement {
				victim = s.log.uses[numbers[1]]
			}
			return s.log.empty(victim)
		}))
		if (s.supplementedPages() > 0) != ofSupplement {
			t.Errorf("%d supplements are left", s.supplementedPages())
		}
		must(t, s.Flush())
		abandon(t, s.Store)
		s.Store = mustOpen(t, disk)
		got, err := contents(s.Store)
		must(t, err)
		if !maps.Equal(got, s.want) {
			t.Error("a reopened store has other records")
		}
		must(t, s.Close())
	}
}

func TestSupplementsSaveBytes(t *testing.T) {
	written := map[bool]int64{}
	for _, takesThem := range []bool{false, true} {
		disk := newMemoryDisk()
		s := newScatteredStore(t, disk)
		s.logMu.Lock()
		s.tables['e'].favoured, s.tables['p'].favoured = !takesThem, !takesThem
		s.logMu.Unlock()
		for range 5 {
			s.change(60)
			must(t, s.withLog(s.sweep))
		}
		if (s.supplementedPages() > 0) != takesThem {
			t.Errorf("%d supplements", s.supplementedPages())
		}
		must(t, s.Close())
		written[takesThem] = disk.writtenBytes
	}
	if 2*written[true] > written[false] {
		t.Errorf("%d bytes were written with supplements, and %d without", written[true], written[false])
	}
}

func TestPartsOfABatchShareNoPage(t *testing.T) {
	s := mustOpen(t, newMemoryDisk())
	must(t, s.Load(drawCheckpoint(1)))
	changes := record.Merge(drawCheckpoint(1), drawCheckpoint(2), drawCheckpoint(4))
	must(t, s.withLog(func() error {
		parts := s.cutBetweenPages(changes, 0)
		if len(parts) < 3 || !bytes.Equal(slices.Concat(parts...), changes) {
			t.Errorf("%d parts, which may not make the whole", len(parts))
		}
		owner := map[slot]int{}
		for i, part := range parts {
			s.eachPage(part, func(at slot, upper string, _ label, _ record.Batch) {
				_, isTaken := owner[at]
				if isTaken {
					t.Errorf("parts %d and %d share the page below %q", owner[at], i, upper)
				}
				owner[at] = i
			})
		}
		return nil
	}))
	must(t, s.Close())
}
