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
	files  descriptors
	writer variant.Writer
	phase  float64
	// syncFile is a field so that a test can learn what would outlast a power cut.
	syncFile func(*os.File) error
	pressure pressure
	// buffers has a pool for each power of two of pages.
	buffers [bits.UintSize]sync.Pool
	// filterRoom is how many more bytes of filters may stay in memory. Only the tables of a tree's oldest run respect it.
	// The runs in memory borrow from what is left.
	filterRoom atomic.Int64
	// blockRoom is how many more bytes the tables' kept blocks may take.
	blockRoom   atomic.Int64
	keepsBlocks atomic.Bool
}

// NewDisk returns the disk of a store's folder.
func NewDisk(options variant.Options, filterBytes, blockBytes int64) *Disk {
	d := &Disk{dir: options.Dir, writer: options.Writer, phase: options.Phase, syncFile: (*os.File).Sync}
	d.files.reader = options.Reader
	d.files.room.Store(descriptorShare())
	d.pressure.shares = map[*Tree]float64{}
	d.filterRoom.Store(filterBytes)
	d.blockRoom.Store(blockBytes)
	return d
}

// Source returns what every other Source must pass its reads on to.
func (d *Disk) Source() Source { return &d.files }

// borrow returns aligned memory of at least so many pages.
func (d *Disk) borrow(pages int) *[]byte {
	class := bits.Len(uint(pages - 1))
	buffer, pooled := d.buffers[class].Get().(*[]byte)
	if !pooled {
		buffer = new(d.files.reader.Buffer(1 << class))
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

// Sync makes files or folders durable, in order.
func (d *Disk) Sync(paths ...string) error {
	for _, path := range paths {
		err := d.writer.InTurn(func() error { return d.syncPath(path) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Disk) syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(d.syncFile(file), file.Close())
}

func (d *Disk) syncOpen(file *os.File) error {
	return d.writer.InTurn(func() error { return d.syncFile(file) })
}

// PutFile gives a small file durable contents. Its name is durable once its folder is synced.
func (d *Disk) PutFile(path string, contents []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(d.writer.WriteAt(file, contents, 0), d.syncOpen(file), file.Close())
}

// appender is a file that is written from its start to its end. Appending
// leaves no hole if somebody shortens the file meanwhile, so its size will show that.
type appender struct {
	*os.File
	written int64
}

func createAppender(path string) (*appender, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &appender{File: file}, nil
}

// WriteAt implements variant.Writable.
func (a *appender) WriteAt(data []byte, offset int64) (int, error) {
	if offset != a.written {
		return 0, fmt.Errorf("a write at offset %d of %s, which ends at %d", offset, a.Name(), a.written)
	}
	count, err := a.Write(data)
	a.written += int64(count)
	return count, err
}
