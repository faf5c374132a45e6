package store

import "ledgerline/internal/variant/lsm/lsm"

// kind describes one of the trees. Tables that are written and read in different ways lie apart.
type kind struct {
	folder string
	tables string
	// filterBits and hasNodes are as in lsm.Options.
	filterBits int
	hasNodes   bool
	// memoryShare is the share of the memory at which the tree is flushed, as a divisor.
	memoryShare int64
	// sparePercent is as in lsm.Options. All together are under half, since a tree may hold twice what it flushes.
	sparePercent int64
}

var (
	// liveKind is written constantly, and read when the store opens.
	liveKind = &kind{folder: "live", tables: "abghijklmorsuvwz", memoryShare: 64, sparePercent: 5}
	// treeKind is read when the directory cache misses.
	treeKind = &kind{folder: "tree", tables: "dq", filterBits: 10, hasNodes: true, memoryShare: 256, sparePercent: 3}
	// filesKind is nearly all the reads.
	filesKind = &kind{folder: "files", tables: "enx", filterBits: 10, hasNodes: true, memoryShare: 40, sparePercent: 23}
	// asideKind is seldom read, and hardly ever for a record that may be missing, so most of it needs no filters.
	asideKind = &kind{folder: "aside", tables: "cfpty", memoryShare: 256, sparePercent: 16}

	kinds = []*kind{liveKind, treeKind, filesKind, asideKind}
)

// The other shares of Options.MemoryBytes, as divisors.
const (
	filterShare    = 4
	directoryShare = 12
	fileShare      = 16
	tableShare     = 128
	blockShare     = 8
	// A larger tree of files than this share would find few of its blocks kept, and its filters and the other caches need the room.
	keptTreeShare = 2
)

// These keep a promotion and Open quick, however much memory there is.
const (
	mostFileBytes = 1 << 30
	// mostPreloaded counts directories. Any others are cached when they are first read.
	mostPreloaded = 4 << 20
)

func (k *kind) options(memoryBytes int64) lsm.Options {
	// A store of a gigabyte or two is not written twice for the sake of fewer files.
	const smallTables = 512
	return lsm.Options{
		Folder:       k.folder,
		FilterBits:   k.filterBits,
		HasNodes:     k.hasNodes,
		MemoryBytes:  memoryBytes / k.memoryShare,
		SparePercent: k.sparePercent,
		TableBytes:   min(memoryBytes/tableShare, lsm.MostTableBytes),
		SmallTables:  smallTables,
	}
}
