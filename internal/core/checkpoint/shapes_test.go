package checkpoint_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// everyTable is those of spec/SPEC.md §2, but for the globals.
const everyTable = "acdehjlnopqrsuwxyz"

// longKey has the length of the longest key that the specification has, a backlink's.
func longKey(table byte, n int) []byte {
	return fmt.Appendf(binary.BigEndian.AppendUint64(key(table, 1), 1), "%0*d", meta.MaxName, n)
}

// newCellWith returns a cell whose executors hold the records, and copy ranges of that size.
func newCellWith(t *testing.T, records record.Batch, rangeBytes int) *cell {
	c := newCell(t)
	c.rangeBytes = rangeBytes
	for _, id := range []string{"a1", "b1"} {
		e := c.add(id, habit{flushEvery: 10})
		e.active = true
		e.Make(1, []record.Batch{c.states[1]}, chainAt(1))
	}
	c.cut(records.Sorted(), nil)
	c.churn(2)
	return c
}

func TestAResyncCopiesEveryTableByRangesBetweenTheLongestKeys(t *testing.T) {
	var records record.Batch
	for _, table := range []byte(everyTable) {
		for n := range 5 {
			records.Put(longKey(table, n), nil)
		}
	}
	c := newCellWith(t, records, 400)
	c.forgetThePast()
	c.awaitCurrent(c.add("c1", habit{flushEvery: 1}))
}

// A lane copies at most one range in two checkpoints, so a directory that had only one would take 200.
func TestOneHugeDirectoryIsCopiedBySeveralLanes(t *testing.T) {
	const entries, ranges, mostCheckpoints = 10_000, 100, 100
	for shape, name := range map[string]func(n int) string{
		"counted":  func(n int) string { return fmt.Sprintf("scan-%09d.tiff", n) },
		"unpadded": func(n int) string { return fmt.Sprint(n) },
		"hashed":   func(n int) string { return fmt.Sprintf("%x", wire.Hash(wire.Number(uint64(n)))) },
		"longest":  func(n int) string { return fmt.Sprintf("%s%05d", strings.Repeat("x", meta.MaxName-5), n) },
	} {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			var records record.Batch
			for n := range entries {
				records.Put(append(key('e', numbers/2), name(n)...), []byte("node"))
			}
			took := checkpointsToCopy(t, records, ranges)
			if took > mostCheckpoints {
				t.Errorf("that is more than %d", mostCheckpoints)
			}
		})
	}
}

// Versions, sequences and handles are numbers that come after the first one in a key.
func TestTablesWithSeveralFieldsInAKeyAreCopiedBySeveralLanes(t *testing.T) {
	const entries, ranges, mostCheckpoints = 2000, 200, 100
	trashed := func(name string, version int) []byte {
		return slices.Concat(key('t', 1<<41), wire.Number(1), []byte(name), []byte{0}, wire.Number(uint64(version)))
	}
	for shape, keyOf := range map[string]func(n int) []byte{
		"one file that is saved often": func(n int) []byte { return trashed("f3", 23*n) },
		"a few such files":             func(n int) []byte { return trashed(fmt.Sprint("f", n%5), 23*n) },
		"many files in the trash":      func(n int) []byte { return trashed(fmt.Sprint("f", n/4), 23*n) },
		"one feed's events":            func(n int) []byte { return append(key('c', 1), wire.Number(uint64(n))...) },
	} {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			var records record.Batch
			for n := range entries {
				records.Put(keyOf(n), []byte("node"))
			}
			took := checkpointsToCopy(t, records, ranges)
			if took > mostCheckpoints {
				t.Errorf("that is more than %d", mostCheckpoints)
			}
		})
	}
}

func TestAResyncAsksForNothingWhileASuccessorComesFirst(t *testing.T) {
	c := newCell(t, "a1", "b1")
	c.forgetThePast()
	c.successorFirst = true
	e := c.add("c1", habit{flushEvery: 1})
	c.churn(20)
	status := e.status()
	if status.Phase != wire.Status_REBUILDING || status.Progress.GetRecords() > 0 {
		t.Errorf("it did not wait: %v", status)
	}
	c.successorFirst = false
	c.awaitCurrent(e)
}

func checkpointsToCopy(t *testing.T, records record.Batch, ranges int) uint64 {
	c := newCellWith(t, records, len(records)/ranges)
	c.forgetThePast()
	began := c.certified()
	c.awaitCurrent(c.add("c1", habit{flushEvery: 10}))
	took := c.certified() - began
	t.Logf("%d ranges took %d checkpoints", ranges, took)
	return took
}

// The state is several sweeps long, and each of them ends at one of the longest keys.
func TestTheSweepFindsAnAlteredRecordInEveryTable(t *testing.T) {
	var records record.Batch
	for _, table := range []byte(everyTable) {
		for n := range 3 {
			records.Put(longKey(table, n), make([]byte, 60<<10))
		}
	}
	for _, table := range []byte(everyTable) {
		c := newCellWith(t, records, 1<<20)
		honest := c.executors[0]
		altered := c.executors[1]
		alter(t, altered, longKey(table, 2))
		for len(honest.audits) == 0 || len(honest.swept) > 0 {
			// This seed keeps the spot check in the events.
			c.cut(nil, &wire.Audit{Start: honest.swept})
		}
		if len(honest.audits) < 3 || slices.EqualFunc(honest.audits, altered.audits, bytes.Equal) {
			t.Errorf("a sweep of %d audits did not find the record of table %c", len(honest.audits), table)
		}
	}
}

// Neither fits the credit that a source gives a peer, if each part is charged as the whole.
func TestAStandbyFetchesLargeCheckpointsWhetherOrNotTheyAreStillInMemory(t *testing.T) {
	const partBytes, largeBytes, patience = 2 << 20, 64 << 20, 200
	for where, since := range map[string]int{"in memory": 0, "in the checkpoint log": 10} {
		c := newCellWith(t, nil, 3*partBytes)
		standby := c.add("c1", habit{flushEvery: 1000})
		c.awaitCurrent(standby)
		standby.away = true
		// Deletions make a checkpoint large, and leave the state small.
		var large record.Batch
		for n := 0; len(large) < largeBytes; n++ {
			large.Delete(longKey('d', n))
		}
		c.cut(large, nil)
		wanted := c.certified()
		c.churn(since)
		standby.away = false
		c.churn(patience)
		if applied := standby.status().Applied; applied < wanted {
			t.Errorf("%s: the standby is still at checkpoint %d, and the large one is %d", where, applied, wanted)
		}
	}
}
