// Package format reads and writes the backup file of docs/developing/BACKUPS.md: a heading,
// and then frames, each of which ends with the SHA-256 of the whole file so far.
// So a reader can trust every frame as it comes, and knows the end when it sees it.
//
// Executors link this package to load a seed, so it needs only the standard library.
package format

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"hash"
	"io"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// Version is that of the file's layout. A cell's rules say what its records are.
const Version = 1

const magic = "ledgerline backup\n"

// The kinds of frame.
const (
	cellFrame    = 'C'
	recordsFrame = 'R'
	endFrame     = 'E'
)

const (
	frameHeadBytes = 1 + 4
	// A frame is closed by the record that takes it past batchBytes.
	batchBytes    = 4 << 20
	maxFrameBytes = 5 << 20
)

// Cell says where the records that follow it came from.
type Cell struct {
	Name       string `json:"name"`
	Checkpoint uint64 `json:"checkpoint"`
	// Rules are those that the cell followed, and 0 in a backup from before they had versions.
	Rules meta.Rules `json:"rules,omitempty"`
	// LeaseMillis is the cell's lease time at the checkpoint or a little later. Vaults measure age in it. It is 0 before rules 4.
	LeaseMillis uint64 `json:"lease_time_ms,omitempty"`
	// Taken is by the clock of the machine that exported.
	Taken time.Time `json:"taken"`
}

// Writer writes one backup. It keeps the first error for Put and End to return.
type Writer struct {
	to    io.Writer
	sum   hash.Hash
	batch record.Batch
	err   error
}

// NewWriter writes the heading.
func NewWriter(to io.Writer) *Writer {
	w := &Writer{to: to, sum: sha256.New()}
	w.write(binary.BigEndian.AppendUint32([]byte(magic), Version))
	return w
}

// Begin starts the next cell.
func (w *Writer) Begin(cell Cell) {
	w.flush()
	var description []byte
	if w.err == nil {
		description, w.err = json.Marshal(cell)
	}
	w.frame(cellFrame, description)
}

// Put adds a record. Within a cell, keys must ascend.
func (w *Writer) Put(key, value []byte) error {
	if w.batch.Put(key, value); len(w.batch) >= batchBytes {
		w.flush()
	}
	return w.err
}

// End completes the file, and returns its SHA-256 in hexadecimal.
func (w *Writer) End() (digest string, err error) {
	w.flush()
	w.frame(endFrame, nil)
	return hex.EncodeToString(w.sum.Sum(nil)), w.err
}

func (w *Writer) flush() {
	if len(w.batch) > 0 {
		w.frame(recordsFrame, w.batch)
		w.batch = w.batch[:0]
	}
}

func (w *Writer) frame(kind byte, body []byte) {
	w.write(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(body))))
	w.write(body)
	w.write(w.sum.Sum(nil))
}

func (w *Writer) write(data []byte) {
	if w.err == nil {
		w.sum.Write(data)
		_, w.err = w.to.Write(data)
	}
}
