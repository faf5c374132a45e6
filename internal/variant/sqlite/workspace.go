package sqlite

import (
	"runtime"
	"sync"
	"unsafe"

	"modernc.org/libc"
	lib "modernc.org/sqlite/lib"
)

// A store has hundreds of connections, so the memory of each has left the processor's
// caches by the time it is used again. Waiting for it, a line at a time, would take
// longer than the read itself. So connections share what they can, as workspaces, and
// expect the rest all at once, as their footprints.

// workspace is the C memory of a goroutine that calls SQLite.
type workspace struct {
	tls *libc.TLS
	// buffer is what every argument and result passes through.
	buffer      uintptr
	bufferBytes int
}

var workspaces = sync.Pool{New: func() any {
	w := &workspace{tls: libc.NewTLS()}
	runtime.SetFinalizer(w, func(w *workspace) {
		libc.Xfree(w.tls, w.buffer)
		w.tls.Close()
	})
	return w
}}

// wake must come before any use of a parked connection.
func (c *conn) wake() {
	c.footprint.expect()
	c.workspace = workspaces.Get().(*workspace)
}

func (c *conn) park() {
	workspaces.Put(c.workspace)
	c.workspace = nil
}

// footprint is the memory that SQLite reads to move a blob handle. It is only a hint,
// and good for as long as the handle is open.
type footprint struct {
	structures []extent
	pages      *pageCache
}

type extent struct {
	address uintptr
	bytes   int
}

// noteIn adds the structure at an address to a footprint, and returns it.
func noteIn[T any](f *footprint, address uintptr) *T {
	var value T
	f.structures = append(f.structures, extent{address, int(unsafe.Sizeof(value))})
	return recast[*T](address)
}

func footprintOf(blobHandle uintptr) (f footprint) {
	blob := noteIn[lib.TIncrblob](&f, blobHandle)
	noteIn[[256]byte](&f, blob.Fdb) // the rest of it is for parsing SQL
	program := noteIn[lib.TVdbe](&f, blob.FpStmt)
	noteIn[[6]lib.TVdbeOp](&f, program.FaOp)
	noteIn[[2]lib.TMem](&f, program.FaMem)
	noteIn[lib.TVdbeCursor](&f, *noteIn[uintptr](&f, program.FapCsr))
	cursor := noteIn[lib.TBtCursor](&f, blob.FpCsr)
	noteIn[lib.TBtree](&f, cursor.FpBtree)
	pager := noteIn[lib.TPager](&f, noteIn[lib.TBtShared](&f, cursor.FpBt).FpPager)
	noteIn[lib.TunixFile](&f, pager.Ffd)
	pages := noteIn[lib.TPCache](&f, pager.FpPCache).FpCache
	if _, ours := pageCaches.Load(cacheAt(pages)); ours {
		f.pages = noteIn[pageCache](&f, pages)
	}
	return f
}

func (f *footprint) expect() {
	for _, s := range f.structures {
		expectBytes(recast[unsafe.Pointer](s.address), s.bytes)
	}
	if f.pages != nil {
		f.pages.expect()
	}
}
