package badger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"syscall"

	badgerdb "github.com/dgraph-io/badger/v4"
)

// This file holds all that depends on Badger's insides, and TestPagesAreReadDirectly
// and TestWrittenLogsLeaveMemory guard it against a new release.
//
// Badger reads a value by searching its tree and then touching a mapping of the
// log, which makes the whole log count as the process's memory. So the index
// remembers where Badger put each page, and a page is read with one pread.
// Whatever goes wrong with that, Badger is asked in the usual way.

// address is where a value is in the log: the file's number, the offset, and the
// length in units, rounded up. 0 is unknown.
type address uint64

const (
	offsetBits      = 27
	lengthBits      = 8
	lengthUnitBytes = 128

	// inValueLog is the bit of an item's meta that says that it holds a pointer.
	inValueLog = 1 << 1
	// versionBytes follow each key in the log.
	versionBytes = 8
)

var (
	itemMeta, _    = reflect.TypeFor[badgerdb.Item]().FieldByName("meta")
	itemPointer, _ = reflect.TypeFor[badgerdb.Item]().FieldByName("vptr")
	castagnoli     = crc32.MakeTable(crc32.Castagnoli)
)

func addressOf(item *badgerdb.Item) address {
	fields := reflect.ValueOf(item).Elem()
	if fields.FieldByIndex(itemMeta.Index).Uint()&inValueLog == 0 {
		return 0
	}
	pointer := fields.FieldByIndex(itemPointer.Index).Bytes()
	word := func(i int) address { return address(binary.NativeEndian.Uint32(pointer[4*i:])) }
	file, units, offset := word(0), (word(1)+lengthUnitBytes-1)/lengthUnitBytes, word(2)
	if file>>(64-offsetBits-lengthBits)|offset>>offsetBits|units>>lengthBits != 0 {
		return 0
	}
	return (file<<offsetBits|offset)<<lengthBits | units
}

func (a address) file() uint64  { return uint64(a >> (offsetBits + lengthBits)) }
func (a address) offset() int64 { return int64(a >> lengthBits % (1 << offsetBits)) }
func (a address) length() int   { return int(a%(1<<lengthBits)) * lengthUnitBytes }

// valueLog reads Badger's log files. Badger never changes what it has written
// there, nor uses a file's number again.
type valueLog struct {
	dir   string
	files sync.Map // *os.File by number
}

func (l *valueLog) open(number uint64) *os.File {
	file, isOpen := l.files.Load(number)
	if !isOpen {
		opened, err := os.Open(filepath.Join(l.dir, fmt.Sprintf("%06d.vlog", number)))
		if err != nil {
			return nil
		}
		if file, isOpen = l.files.LoadOrStore(number, opened); isOpen {
			opened.Close()
		}
	}
	return file.(*os.File)
}

// read fills in the records of p, and reports whether they were at the address, intact.
func (l *valueLog) read(p *page) bool {
	if p.address == 0 {
		return false
	}
	file := l.open(p.address.file())
	if file == nil {
		return false
	}
	p.buffer = slices.Grow(p.buffer[:0], p.address.length())[:p.address.length()]
	n, _ := file.ReadAt(p.buffer, p.address.offset()) // The checksum tells whether enough was read.
	key, value, intact := parseLogEntry(p.buffer[:n])
	p.records = value
	return intact && len(key) > 0 && key[0] == pagePrefix && bytes.Equal(key[1:], p.fence)
}

// parseLogEntry takes apart two bytes of flags, the key's length, the value's
// length, the expiry, the key, the value and a checksum of all that.
func parseLogEntry(log []byte) (key, value []byte, intact bool) {
	var header [3]uint64
	at := min(2, len(log))
	for i := range header {
		number, n := binary.Uvarint(log[at:])
		if n <= 0 || number > uint64(len(log)) {
			return nil, nil, false
		}
		header[i], at = number, at+n
	}
	keyEnd := at + int(header[0])
	end := keyEnd + int(header[1])
	if header[0] < versionBytes || end+crc32.Size > len(log) {
		return nil, nil, false
	}
	return log[at : keyEnd-versionBytes], log[keyEnd:end], crc32.Checksum(log[:end], castagnoli) == binary.BigEndian.Uint32(log[end:])
}

// closeIf closes the files that meet a condition.
func (l *valueLog) closeIf(condition func(*os.File) bool) {
	for number, open := range l.files.Range {
		if file := open.(*os.File); condition(file) {
			l.files.Delete(number)
			file.Close()
		}
	}
}

func isRemoved(file *os.File) bool {
	info, err := file.Stat()
	return err != nil || info.Sys().(*syscall.Stat_t).Nlink == 0
}

// releaseMappings takes what Badger has touched of its log out of the process's
// memory, and leaves it in the kernel's cache. No commit or collection may be
// under way, since those map and unmap files.
func (e *engine) releaseMappings() {
	files := reflect.ValueOf(e.db).Elem().FieldByName("vlog").FieldByName("filesMap")
	for _, file := range files.Seq2() {
		mapping := file.Elem().FieldByName("MmapFile").Elem().FieldByName("Data").Bytes()
		_ = syscall.Madvise(mapping, syscall.MADV_DONTNEED) // only advice
	}
}
