package sqlite

import (
	"fmt"
	"net/url"

	"modernc.org/libc"
	_ "modernc.org/sqlite" // applies the platform fixes that lib needs
	lib "modernc.org/sqlite/lib"

	"ledgerline/internal/variant"
)

// conn is a connection to one database, for one goroutine at a time. It calls
// SQLite's C interface directly, because database/sql does not offer the blob
// handles that fetch a row without running a statement.
type conn struct {
	*workspace // nil while it is parked
	db         uintptr
	blob       uintptr   // a handle on some row of the table blocks, or 0
	footprint  footprint // the handle's
	path       string
}

// The ways to open a database, as the query of its URI.
const (
	forWriting = "mode=rwc"
	forReading = "mode=ro&immutable=1" // takes no locks
)

const pointerBytes = 8

func connect(path, purpose, setup string) (*conn, error) {
	installPageCache()
	c := &conn{path: path}
	c.wake()
	uri := url.URL{Scheme: "file", Path: path, RawQuery: purpose}
	out, name := c.stage(uri.String())
	const flags = lib.SQLITE_OPEN_READWRITE | lib.SQLITE_OPEN_CREATE | lib.SQLITE_OPEN_URI | lib.SQLITE_OPEN_NOMUTEX
	code := lib.Xsqlite3_open_v2(c.tls, name, out, flags, 0)
	c.db = libc.AtomicLoadPUintptr(out)
	err := c.check(code)
	if err == nil {
		err = c.exec(setup)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// close abandons any open transaction.
func (c *conn) close() {
	lib.Xsqlite3_blob_close(c.tls, c.blob)
	lib.Xsqlite3_close_v2(c.tls, c.db)
	c.park()
}

// reserve returns the first n bytes of the buffer, whose contents are lost.
func (c *conn) reserve(n int) []byte {
	if n > c.bufferBytes {
		libc.Xfree(c.tls, c.buffer)
		c.bufferBytes = max(n, pageBytes)
		if c.buffer = libc.Xmalloc(c.tls, libc.Tsize_t(c.bufferBytes)); c.buffer == 0 {
			panic("sqlite: out of memory")
		}
	}
	return libc.GoBytes(c.buffer, n)
}

// stage fills the buffer with a null pointer for a call to set, and a C string.
func (c *conn) stage(text string) (out, cText uintptr) {
	b := c.reserve(pointerBytes + len(text) + 1)
	clear(b)
	copy(b[pointerBytes:], text)
	return c.buffer, c.buffer + pointerBytes
}

// check turns a result code into an error. The SQL here is fixed, so a plain
// SQLITE_ERROR means that a table or a row has gone missing.
func (c *conn) check(code int32) error {
	if code == lib.SQLITE_OK || code == lib.SQLITE_ROW || code == lib.SQLITE_DONE {
		return nil
	}
	message := libc.GoString(lib.Xsqlite3_errmsg(c.tls, c.db))
	switch code & 0xff {
	case lib.SQLITE_ERROR, lib.SQLITE_CORRUPT, lib.SQLITE_NOTADB:
		return damaged(c.path, message)
	}
	return fmt.Errorf("sqlite: %s: %s", c.path, message)
}

func damaged(what, how string) error {
	return fmt.Errorf("%w: %s: %s", variant.ErrCorrupt, what, how)
}

func (c *conn) exec(sql string) error {
	_, text := c.stage(sql)
	return c.check(lib.Xsqlite3_exec(c.tls, c.db, text, 0, 0, 0))
}

// readBlock appends the data of one row of the table blocks to dst.
func (c *conn) readBlock(row int64, dst []byte) ([]byte, error) {
	if err := c.check(c.seekBlock(row)); err != nil {
		lib.Xsqlite3_blob_close(c.tls, c.blob) // a handle that has failed cannot be moved
		c.blob, c.footprint = 0, footprint{}
		return dst, err
	}
	n := lib.Xsqlite3_blob_bytes(c.tls, c.blob)
	data := c.reserve(int(n))
	err := c.check(lib.Xsqlite3_blob_read(c.tls, c.blob, c.buffer, n, 0))
	return append(dst, data...), err
}

func (c *conn) seekBlock(row int64) int32 {
	if c.blob != 0 {
		return lib.Xsqlite3_blob_reopen(c.tls, c.blob, row)
	}
	const schema, table, column = "main\x00", "blocks\x00", "data"
	out, names := c.stage(schema + table + column)
	code := lib.Xsqlite3_blob_open(c.tls, c.db,
		names, names+uintptr(len(schema)), names+uintptr(len(schema+table)), row, 0, out)
	if c.blob = libc.AtomicLoadPUintptr(out); c.blob != 0 {
		c.footprint = footprintOf(c.blob)
	}
	return code
}

// statement takes or gives rows of one shape: a number and a blob.
type statement struct {
	*conn
	handle uintptr
}

func (c *conn) prepare(sql string) (statement, error) {
	out, text := c.stage(sql)
	err := c.check(lib.Xsqlite3_prepare_v2(c.tls, c.db, text, -1, out, 0))
	return statement{c, libc.AtomicLoadPUintptr(out)}, err
}

func (s statement) finalize() { lib.Xsqlite3_finalize(s.tls, s.handle) }

// insert runs the statement with two arguments.
func (s statement) insert(number int64, data []byte) error {
	copy(s.reserve(len(data)), data)
	lib.Xsqlite3_bind_int64(s.tls, s.handle, 1, number)
	lib.Xsqlite3_bind_blob(s.tls, s.handle, 2, s.buffer, int32(len(data)), 0)
	defer lib.Xsqlite3_reset(s.tls, s.handle)
	return s.check(lib.Xsqlite3_step(s.tls, s.handle))
}

// query calls each for every row. The blob is valid only during the call.
func (c *conn) query(sql string, each func(number int64, data []byte)) error {
	s, err := c.prepare(sql)
	if err != nil {
		return err
	}
	defer s.finalize()
	for {
		if code := lib.Xsqlite3_step(c.tls, s.handle); code != lib.SQLITE_ROW {
			return c.check(code)
		}
		data := lib.Xsqlite3_column_blob(c.tls, s.handle, 1)
		n := lib.Xsqlite3_column_bytes(c.tls, s.handle, 1)
		each(lib.Xsqlite3_column_int64(c.tls, s.handle, 0), libc.GoBytes(data, int(n)))
	}
}
