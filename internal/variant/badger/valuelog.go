package badger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"reflect"
	"syscall"

	badgerdb "github.com/dgraph-io/badger/v4"

	"ledgerline/internal/variant"
)

// This file holds all that depends on Badger's insides. Every test of the store
// would fail if a new release moved its values, and those of valuelog_test.go
// guard the rest.
//
// Badger reads a whole value, by searching its tree and then touching a mapping of
// the log, which makes the whole log count as the process's memory. So a run
// remembers where Badger put it, and a block is read with one pread. Badger never
// changes what it has written to its log.

// address is a place in a file of the log.
type address struct {
	file   *os.File
	offset int64
}

func (a address) String() string { return fmt.Sprintf("%s at %d", a.file.Name(), a.offset) }

func (a address) plus(bytes int) address { return address{a.file, a.offset + int64(bytes)} }

func (a address) read(dst []byte, after int) error {
	if _, err := a.file.ReadAt(dst, a.offset+int64(after)); err != nil {
		return asCorrupt(fmt.Errorf("reading %v: %w", a, err))
	}
	return nil
}

// readSealedBefore reads the bytes that end at the address, and takes off their checksum.
func (a address) readSealedBefore(bytes int) (decoder, error) {
	sealed := make([]byte, bytes)
	if err := a.read(sealed, -bytes); err != nil {
		return nil, err
	}
	if !isIntact(sealed) {
		return nil, fmt.Errorf("%w: a bad checksum before %v", variant.ErrCorrupt, a)
	}
	return sealed[:bytes-crc32.Size], nil
}

// valueLog has files of Badger's log open for reading.
type valueLog struct {
	dir   string
	files map[uint32]*os.File
	// released is the number of the newest file when mappings were last released.
	released uint32
}

// endOf returns where an item's value ends. The item points to an entry of the
// log by its file, length and offset, and an entry ends with the value and a checksum.
func (l *valueLog) endOf(item *badgerdb.Item) (address, error) {
	pointer := reflect.ValueOf(item).Elem().FieldByName("vptr").Bytes()
	word := func(i int) uint32 { return binary.NativeEndian.Uint32(pointer[4*i:]) }
	file, err := l.open(word(0))
	return address{file, int64(word(2)) + int64(word(1)) - crc32.Size}, err
}

func (l *valueLog) open(number uint32) (*os.File, error) {
	if l.files[number] == nil {
		file, err := os.Open(filepath.Join(l.dir, fmt.Sprintf("%06d.vlog", number)))
		if err != nil {
			return nil, asCorrupt(err)
		}
		l.files[number] = file
	}
	return l.files[number], nil
}

func logField(db *badgerdb.DB, name string) reflect.Value {
	return reflect.ValueOf(db).Elem().FieldByName("vlog").FieldByName(name)
}

// closeCondemned vacates and closes the files that Badger is waiting to delete.
func (l *valueLog) closeCondemned(db *badgerdb.DB, vacate func(*os.File) error) (err error) {
	for _, condemned := range logField(db, "filesToBeDeleted").Seq2() {
		if number := uint32(condemned.Uint()); l.files[number] != nil {
			err = errors.Join(err, vacate(l.files[number]), l.files[number].Close())
			delete(l.files, number)
		}
	}
	return err
}

// releaseMappings takes what Badger has lately written to its log out of the
// process's memory, and leaves it in the kernel's cache.
func (l *valueLog) releaseMappings(db *badgerdb.DB) {
	newest := uint32(logField(db, "maxFid").Uint())
	for number := l.released; number <= newest; number++ {
		if file := logField(db, "filesMap").MapIndex(reflect.ValueOf(number)); file.IsValid() {
			mapping := file.Elem().FieldByName("MmapFile").Elem().FieldByName("Data").Bytes()
			_ = syscall.Madvise(mapping, syscall.MADV_DONTNEED) // only advice
		}
	}
	l.released = newest
}

func (l *valueLog) close() (err error) {
	for _, file := range l.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
