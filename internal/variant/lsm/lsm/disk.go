package lsm

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/variant"
)

const pageBytes = variant.BlockBytes

// Source makes reads as variant.Reader does. A caller that passes its own can gather the reads of many lookups into one batch.
type Source interface {
	Read(batch []variant.Read) error
}

// Disk is what the trees of one folder share.
type Disk struct {
	dir    string
	reader variant.Reader
	// buffers has a pool for each power of two of pages.
	buffers [bits.UintSize]sync.Pool
	// filterRoom is how many more bytes of filters may stay in memory. Only the tables of a tree's oldest run respect it.
	filterRoom atomic.Int64
}

// NewDisk returns the disk of a store's folder.
func NewDisk(options variant.Options, filterBytes int64) *Disk {
	d := &Disk{dir: options.Dir, reader: options.Reader}
	d.filterRoom.Store(filterBytes)
	return d
}

// borrow returns aligned memory of at least so many pages.
func (d *Disk) borrow(pages int) *[]byte {
	class := bits.Len(uint(pages - 1))
	buffer, pooled := d.buffers[class].Get().(*[]byte)
	if !pooled {
		buffer = new(d.reader.Buffer(1 << class))
	}
	return buffer
}

func (d *Disk) giveBack(buffer *[]byte) {
	if buffer != nil {
		d.buffers[bits.Len(uint(len(*buffer)/pageBytes-1))].Put(buffer)
	}
}

// readAll takes a file that ends early for damage, since a tree reads only what it once wrote.
func readAll(source Source, batch []variant.Read) error {
	if len(batch) == 0 {
		return nil
	}
	err := source.Read(batch)
	for _, read := range batch {
		if err == nil && read.Filled < len(read.Into) {
			err = damage("a table ends before offset %d", read.Offset+int64(len(read.Into)))
		}
	}
	return err
}

func damage(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", variant.ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// Sync makes a file or a folder durable.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
