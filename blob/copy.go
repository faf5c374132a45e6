package blob

import (
	"bytes"
	"io"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	blockBytes = 256 << 10
	// blocksAhead is how many a copy reads before it has written them.
	blocksAhead = 4
	// writebackBytes is how much a copy writes before it has the kernel begin to send that to the disk.
	writebackBytes = 8 << 20
)

var (
	zeros       [64 << 10]byte
	spareBlocks = sync.Pool{New: func() any { return new([blockBytes]byte) }}
)

// block is a piece of a stream. Its err is io.EOF if it is the last.
type block struct {
	buffer *[blockBytes]byte
	size   int
	err    error
}

func readBlock(from io.Reader) block {
	b := block{buffer: spareBlocks.Get().(*[blockBytes]byte)}
	for b.size < blockBytes && b.err == nil {
		var n int
		n, b.err = from.Read(b.buffer[b.size:])
		b.size += n
	}
	return b
}

// eachBlock reads a long stream on a goroutine of its own, so that reading and hashing it overlap with its use.
func eachBlock(from io.Reader, use func([]byte) error) error {
	b := readBlock(from)
	var rest chan block
	if b.err == nil {
		rest = make(chan block, blocksAhead)
		stop := make(chan struct{})
		var reading sync.WaitGroup
		reading.Go(func() { readBlocks(from, rest, stop) })
		defer reading.Wait()
		defer close(stop)
	}
	for ; ; b = <-rest {
		err := use(b.buffer[:b.size])
		spareBlocks.Put(b.buffer)
		switch {
		case err != nil || b.err == io.EOF:
			return err
		case b.err != nil:
			return b.err
		}
	}
}

func readBlocks(from io.Reader, to chan<- block, stop <-chan struct{}) {
	for b := (block{}); b.err == nil; {
		b = readBlock(from)
		select {
		case to <- b:
		case <-stop:
			return
		}
	}
}

// writable is the little of a file that a copy needs.
type writable interface {
	io.WriterAt
	Fd() uintptr
}

// copySparse leaves holes for runs of zeros, and so the file may end early.
func copySparse(to writable, from io.Reader) (size int64, err error) {
	var sent int64
	err = eachBlock(from, func(data []byte) error {
		err := writeSparse(to, data, size)
		size += int64(len(data))
		if size-sent >= writebackBytes {
			beginWriteback(to, sent, size-sent)
			sent = size
		}
		return err
	})
	return size, err
}

// beginWriteback keeps the disk from idling until the last sync. It is only a hint, and that sync reports any error.
func beginWriteback(file writable, offset, length int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
}

func writeSparse(to writable, data []byte, offset int64) error {
	start := 0
	for at := 0; at < len(data); at += len(zeros) {
		piece := data[at:min(at+len(zeros), len(data))]
		if !bytes.Equal(piece, zeros[:len(piece)]) {
			continue
		}
		_, err := to.WriteAt(data[start:at], offset+int64(start))
		if err != nil {
			return err
		}
		start = at + len(piece)
	}
	_, err := to.WriteAt(data[start:], offset+int64(start))
	return err
}

// digesting hashes data as a backend first reads it, which spares reading it twice.
// A backend reads from the start, and checks what it reads again against what it read before.
type digesting struct {
	data io.ReaderAt
	// mu is for a request's body, which may still be read after the request has been given up.
	mu     sync.Mutex
	hasher *hasher
}

func (d *digesting) ReadAt(buffer []byte, offset int64) (int, error) {
	n, err := d.data.ReadAt(buffer, offset)
	d.mu.Lock()
	defer d.mu.Unlock()
	hashed := int64(d.hasher.size)
	if offset <= hashed && hashed < offset+int64(n) {
		d.hasher.Write(buffer[hashed-offset : n])
	}
	return n, err
}

// checkRead fails if the data ended early. Otherwise the hasher changes no more.
func (d *digesting) checkRead(size int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if int64(d.hasher.size) != size {
		return io.ErrUnexpectedEOF
	}
	return nil
}

// checksum takes contents as they are read back.
type checksum struct {
	*hasher
	meter Meter
}

func (c checksum) Write(data []byte) (int, error) {
	c.hasher.Write(data)
	if c.meter == nil {
		return len(data), nil
	}
	return len(data), c.meter(len(data))
}
