package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"ledgerline/internal/core/variant"
)

// Reads and writes through open descriptors never show that somebody else has deleted, replaced or shortened a file.
// So the store remembers enough of what it left in each, and compares. No lock here is held over a write or a sync.

func (t *Tables) checkFiles() error { return errors.Join(t.onDisk.check(), t.file.written.check()) }

func tamperedWith(name, how string) error {
	return fmt.Errorf("%w: the file %q has been %s", variant.ErrCorrupt, name, how)
}

// explain tells the errors that only tampering can cause from those of the system.
func explain(name string, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return tamperedWith(name, "deleted")
	case errors.Is(err, io.EOF):
		return tamperedWith(name, "shortened")
	}
	return err
}

// signature tells one catalog from another, and from a part of itself.
type signature struct {
	bytes    int64
	checksum [4]byte
}

func signatureOf(encoded []byte) signature {
	s := signature{bytes: int64(len(encoded))}
	copy(s.checksum[:], encoded[max(len(encoded)-len(s.checksum), 0):])
	return s
}

func readSignature(path string) (s signature, err error) {
	opened, err := os.Open(path)
	if err != nil {
		return s, err
	}
	defer opened.Close()
	info, err := opened.Stat()
	if err != nil {
		return s, err
	}
	s.bytes = info.Size()
	_, err = opened.ReadAt(s.checksum[:], max(s.bytes-int64(len(s.checksum)), 0))
	return s, err
}

// savedCatalog goes by contents, since a new file may get the inode number of an old one, and an exact copy does no harm.
type savedCatalog struct {
	dir string
	mu  sync.Mutex
	// These differ only while a save is under way.
	last, next signature
}

func (c *savedCatalog) expect(last, next signature) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last = last
	c.next = next
}

// replace is called by one goroutine at a time.
func (c *savedCatalog) replace(f folder, encoded []byte) error {
	next := signatureOf(encoded)
	c.expect(c.last, next)
	err := saveCatalog(f, encoded)
	if err == nil {
		c.expect(next, next)
	}
	return err
}

func (c *savedCatalog) check() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	found, err := readSignature(filepath.Join(c.dir, catalogName))
	if err == nil && found != c.last && found != c.next {
		return tamperedWith(catalogName, "replaced or shortened")
	}
	return explain(catalogName, err)
}

// writtenPages makes every write to the file of pages.
type writtenPages struct {
	dir  string
	file file

	mu sync.Mutex
	// leastBytes is how long Open found the file, or a finished write made it. The store never shortens it.
	leastBytes int64
	// sample is the beginning of the latest write, which an old copy would lack. It is empty if a write may be replacing it.
	sample   []byte
	sampleAt int64
}

const sampleBytes = 64

// writeAt checks first, since a write beyond the end would make a shortened file long again.
func (p *writtenPages) writeAt(data []byte, offset int64) error {
	p.mu.Lock()
	err := p.compare()
	p.sample = p.sample[:0]
	p.mu.Unlock()
	if err != nil {
		return err
	}
	_, err = p.file.WriteAt(data, offset)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leastBytes = max(p.leastBytes, offset+int64(len(data)))
	p.sample = append(p.sample[:0], data[:sampleBytes]...)
	p.sampleAt = offset
	return nil
}

func (p *writtenPages) check() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.compare()
}

// compare is called with mu held.
func (p *writtenPages) compare() error {
	named, err := os.Stat(filepath.Join(p.dir, pagesName))
	if err != nil {
		return explain(pagesName, err)
	}
	own, err := p.file.Stat()
	switch {
	case err != nil:
		return err
	case !os.SameFile(named, own):
		return tamperedWith(pagesName, "replaced")
	case own.Size() < p.leastBytes:
		return tamperedWith(pagesName, "shortened")
	}
	found := make([]byte, len(p.sample))
	_, err = p.file.ReadAt(found, p.sampleAt)
	if err == nil && !bytes.Equal(found, p.sample) {
		return tamperedWith(pagesName, "overwritten")
	}
	return explain(pagesName, err)
}
