// Package backup copies a live cluster into a file, checks a tree, and prepares a
// new cluster from a file, all in bounded memory (docs/operating/BACKUP.md).
//
// It runs in the administrator's command, and never in a node. A copy is made
// as a resync is: of ranges, each as of its own checkpoint, and of the changes of
// every checkpoint from the first range's to the last's (snapshot.go).
package backup

import (
	"encoding/binary"

	"ledgerline/internal/tools/backup/spill"
)

// The tables of spec/SPEC.md §2 that are copied, which are all but leases, cache records, retry records and move records.
const (
	accountTable   = 'a'
	gaugeTable     = 'b'
	eventTable     = 'c'
	directoryTable = 'd'
	entryTable     = 'e'
	pageTable      = 'f'
	globalsTable   = 'g'
	handleTable    = 'h'
	auditTable     = 'i'
	jobTable       = 'j'
	sharedTable    = 'n'
	orphanTable    = 'o'
	backlinkTable  = 'p'
	parentTable    = 'q'
	sessionTable   = 's'
	trashTable     = 't'
	sharesTable    = 'u'
	watchTable     = 'w'
	xattrTable     = 'x'
	valueTable     = 'y'
	endedFeedTable = 'z'

	numberedKeyBytes = 1 + 8
)

// Job is what the package's operations have in common.
type Job struct {
	Scratch spill.Scratch
	// BytesPerSecond bounds the ranges that are read from each live cell.
	BytesPerSecond int
	// Progress is called often, and by one goroutine at a time.
	Progress func(Progress)
}

// Progress is how far one stage of a job has come.
type Progress struct {
	Cell string `json:"cell,omitempty"`
	// Stage is copying, writing, marking, verifying, reading, checking, counting or seeding.
	Stage   string `json:"stage"`
	Records uint64 `json:"records"`
	// Share is an estimate from 0 to 1.
	Share float64 `json:"share"`
}

// meter counts the records of a stage whose total is known.
type meter struct {
	Progress
	total  uint64
	report func(Progress)
}

func (j Job) meter(cell, stage string, total uint64) *meter {
	return &meter{Progress{Cell: cell, Stage: stage}, total, j.Progress}
}

func (m *meter) count() {
	const recordsPerReport = 1 << 14
	if m.Records++; m.Records%recordsPerReport == 1 {
		m.Share = min(float64(m.Records)/float64(max(m.total, 1)), 1)
		m.report(m.Progress)
	}
}

func numberedKey(table byte, number uint64) encoder {
	return encoder{table}.be64(number)
}

// keyNumber is the number after a key's table, padded with zeros if it is short.
func keyNumber(key []byte) uint64 {
	var head [numberedKeyBytes]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[1:])
}
