package sqlite

import (
	"slices"
	"sync"
	"unsafe"

	"modernc.org/libc"
	lib "modernc.org/sqlite/lib"
)

// pageCache replaces SQLite's own page cache, for one connection. That one takes
// a lock shared by the whole process several times for each row, and lets leaves
// that will not be wanted again push out the interior pages. This one keeps the
// pages in use and the interior ones, and reads every leaf into the same memory.
type pageCache struct {
	dataBytes, extraBytes int
	evicts                bool // false if there is no file behind the pages
	softLimit             int

	numbers []uint32
	frames  []uintptr // C memory, one for each number
	spare   uintptr
}

// frame begins the memory of a page. Its data and SQLite's extra bytes follow.
type frame struct {
	lib.Tsqlite3_pcache_page
	number uint32
}

const (
	frameBytes = 64
	// interiorPage is the first byte of an interior page of a table.
	interiorPage = 5
	// maxIdlePages is several times the interior pages of a shelf.
	maxIdlePages = 128
	// How hard SQLite asks for a page that is not in the cache.
	fetchOnlyIfPresent, fetchIfRoom = 0, 1
)

// pageCaches keeps alive the caches that only C memory refers to.
var pageCaches sync.Map

// recast gives the bits of a pointer another type. It is how pointers and
// functions cross to the translated C, which holds them all as integers.
func recast[To, From any](from From) To { return *(*To)(unsafe.Pointer(&from)) }

func cacheAt(handle uintptr) *pageCache { return recast[*pageCache](handle) }

// installPageCache must come before SQLite's first use. If something else in the
// process has come first it has no effect, which costs only speed.
var installPageCache = sync.OnceFunc(func() {
	tls := libc.NewTLS()
	defer tls.Close()
	const bytes = int(unsafe.Sizeof(lib.Tsqlite3_pcache_methods2{})) + pointerBytes
	arguments := tls.Alloc(bytes)
	defer tls.Free(bytes)
	methods := arguments + pointerBytes
	if lib.Xsqlite3_config(tls, lib.SQLITE_CONFIG_GETPCACHE2, libc.VaList(arguments, methods)) != lib.SQLITE_OK {
		return
	}
	table := recast[*lib.Tsqlite3_pcache_methods2](methods)
	*table = lib.Tsqlite3_pcache_methods2{
		FiVersion:   1,
		FxInit:      table.FxInit, // makes a lock that SQLite's scratch pages need too
		FxCreate:    recast[uintptr](createPageCache),
		FxCachesize: recast[uintptr](func(_ *libc.TLS, c uintptr, n int32) { cacheAt(c).softLimit = int(n) }),
		FxPagecount: recast[uintptr](func(_ *libc.TLS, c uintptr) int32 { return int32(len(cacheAt(c).frames)) }),
		FxFetch:     recast[uintptr](fetchPage),
		FxUnpin:     recast[uintptr](unpinPage),
		FxRekey:     recast[uintptr](renumberPage),
		FxTruncate:  recast[uintptr](truncatePages),
		FxDestroy:   recast[uintptr](destroyPageCache),
		FxShrink:    recast[uintptr](func(*libc.TLS, uintptr) {}),
	}
	lib.Xsqlite3_config(tls, lib.SQLITE_CONFIG_PCACHE2, libc.VaList(arguments, methods))
})

func createPageCache(_ *libc.TLS, dataBytes, extraBytes, purgeable int32) uintptr {
	c := &pageCache{dataBytes: int(dataBytes), extraBytes: int(extraBytes), evicts: purgeable != 0}
	pageCaches.Store(c, nil)
	return recast[uintptr](c)
}

func destroyPageCache(tls *libc.TLS, handle uintptr) {
	truncatePages(tls, handle, 0)
	libc.Xfree(tls, cacheAt(handle).spare)
	pageCaches.Delete(cacheAt(handle))
}

func fetchPage(tls *libc.TLS, handle uintptr, number uint32, effort int32) uintptr {
	c := cacheAt(handle)
	if i := slices.Index(c.numbers, number); i >= 0 {
		return c.frames[i]
	}
	// Refusing makes a writer spill a dirty page, and then insist.
	if effort == fetchOnlyIfPresent || effort == fetchIfRoom && len(c.frames) >= c.softLimit {
		return 0
	}
	memory := c.spare
	if c.spare = 0; memory == 0 {
		if memory = libc.Xmalloc(tls, libc.Tsize_t(frameBytes+c.dataBytes+c.extraBytes)); memory == 0 {
			return 0
		}
	}
	f := recast[*frame](memory)
	f.number, f.FpBuf, f.FpExtra = number, memory+frameBytes, memory+uintptr(frameBytes+c.dataBytes)
	*recast[*uintptr](f.FpExtra) = 0 // tells SQLite that the page is new
	c.numbers, c.frames = append(c.numbers, number), append(c.frames, memory)
	return memory
}

func unpinPage(tls *libc.TLS, handle, memory uintptr, discard int32) {
	c, f := cacheAt(handle), recast[*frame](memory)
	worthKeeping := *recast[*byte](f.FpBuf) == interiorPage && len(c.frames) <= maxIdlePages
	if discard != 0 || c.evicts && !worthKeeping {
		c.drop(tls, slices.Index(c.numbers, f.number))
	}
}

func renumberPage(tls *libc.TLS, handle, memory uintptr, from, to uint32) {
	c := cacheAt(handle)
	if i := slices.Index(c.numbers, to); i >= 0 && from != to {
		c.drop(tls, i)
	}
	c.numbers[slices.Index(c.numbers, from)], recast[*frame](memory).number = to, to
}

// truncatePages drops the pages from a number on.
func truncatePages(tls *libc.TLS, handle uintptr, from uint32) {
	c := cacheAt(handle)
	for i := len(c.numbers) - 1; i >= 0; i-- {
		if c.numbers[i] >= from {
			c.drop(tls, i)
		}
	}
}

// expect fetches what SQLite keeps about the first few pages, which in most runs are
// all that it holds.
func (c *pageCache) expect() {
	const pages, pageHeaderBytes = 4, 64
	expectSlice(c.numbers)
	for _, memory := range c.frames[:min(len(c.frames), pages)] {
		expectBytes(recast[unsafe.Pointer](memory), frameBytes+pageHeaderBytes)
		expectBytes(recast[unsafe.Pointer](memory+uintptr(frameBytes+c.dataBytes)), c.extraBytes)
	}
}

func (c *pageCache) drop(tls *libc.TLS, i int) {
	if c.spare != 0 {
		libc.Xfree(tls, c.spare)
	}
	last := len(c.frames) - 1
	c.spare, c.frames[i], c.numbers[i] = c.frames[i], c.frames[last], c.numbers[last]
	c.frames, c.numbers = c.frames[:last], c.numbers[:last]
}
