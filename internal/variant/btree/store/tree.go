// Package store keeps ordered records in a copy-on-write B+ tree behind a write buffer.
//
// Only the leaves are read from disk. The level above them is a list of branches in memory. A branch
// has about sixty leaves, which lie side by side in one extent, with their fences, a filter, and a
// buffer of the changes that have not reached them yet. To drain a branch is to read its extent, merge
// the buffer in, and write full leaves somewhere else: one read and one write, however many changes.
//
// A buffer that is small beside the extent may be written as a patch instead: a further extent that overrides the first.
//
// No change is synced as it comes, since the host keeps checkpoints until the oldest mark has passed them. Once in a lap
// of the wheel each changed branch is drained, patched or spooled, and a few times a lap a commit replaces the root file,
// which names the extents.
package store

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dchest/siphash"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// Tree is an open store. Peek, Fetch and Scan may be called at any time from any goroutine.
// They see each record as it was at some moment during the call. Only Scan is for the loose tables.
type Tree struct {
	reader variant.Reader
	writer variant.Writer
	// now is the clock, and phase that of the options.
	now   func() time.Time
	phase float64
	// leaves is the file of extents, for reading. All writing goes through disk.
	leaves variant.File
	disk   disk
	space  space
	secret secret
	// memoryBytes is the bound of the whole process.
	memoryBytes int64
	// serial is the last number given to an extent.
	serial atomic.Uint64
	// scratch[i] lends 1<<i blocks of aligned memory.
	scratch [32]sync.Pool

	level atomic.Pointer[level]
	// directories starts with the whole table, if that fits. others holds what has been asked for.
	directories, others *cache
	// edition is odd while a batch is being added, and rises with each.
	edition atomic.Uint64

	isClosing atomic.Bool

	// committing is held for the whole of a save, and is taken before mu.
	committing sync.Mutex
	// reels are the spool. Only a save uses them.
	reels []*extent
	// The buffers whose names are below renewedBelow have been told to take new ones.
	renewedBelow uint64

	// mu guards the rest, and whatever changes the level or a branch.
	mu sync.Mutex
	// drained is signalled whenever a drain, a drainer or a save in the background ends.
	drained sync.Cond
	// applied is the checkpoint that the tree shows, and oldest and newest are the marks of the root file.
	applied, oldest, newest uint64
	// bufferedBytes is the memory of all buffers, which drains hold near bufferLimit.
	bufferedBytes int64
	// indexedBytes is that of the branches themselves, and of their extents.
	indexedBytes int64
	// due lists the branches to drain, in the order in which they became so.
	due      []*branch
	drainers int
	// swollen has every branch that is, and some that were.
	swollen map[*branch]bool
	// plans counts those that have sampled the other branches. The last did so at the checkpoint sampledAt.
	plans     int
	sampledAt uint64
	wheel     wheel
	loose     loose
	shrinking shrinking
	// toSpool lists the branches that the next save adds to the spool.
	toSpool []*branch
	// isSaving says that a goroutine saves in the background, and wantsCommit that its next save should commit.
	isSaving, wantsCommit bool
	// savingSince is the wheel's laps when its present save began.
	savingSince float64
	// waiters counts the calls of the host that wait for the disk.
	waiters int
	// retired holds the extents that have left the tree, but that a root file may still name.
	retired       []*extent
	retiredBlocks int64
	// isCommitted says that the last commit that began holds all that the tree does.
	isCommitted bool
	closed      bool
	// failure is the first error of the background work, or the loss of a file, after which the files are left alone.
	failure error
}

// Open opens or creates the store in a folder.
func Open(options variant.Options) (*Tree, error) {
	return open(options, &folder{dir: options.Dir, writer: options.Writer})
}

func open(options variant.Options, d disk) (*Tree, error) {
	d = &serialDisk{disk: d}
	saved, err := readRoot(options.Dir)
	if errors.Is(err, errNoRoot) {
		saved = newRoot()
		err = d.replaceRoot(saved.encode())
	}
	if err != nil {
		return nil, err
	}
	t := &Tree{
		reader:      options.Reader,
		writer:      options.Writer,
		now:         time.Now,
		phase:       options.Phase,
		wheel:       newWheel(options.Phase),
		isCommitted: true,
		disk:        d,
		secret:      saved.secret,
		directories: newCache(options.MemoryBytes / 8),
		others:      newCache(options.MemoryBytes / 16),
		applied:     saved.oldest,
		oldest:      saved.oldest,
		newest:      saved.newest,
		swollen:     map[*branch]bool{},
		memoryBytes: options.MemoryBytes,
	}
	t.drained.L = &t.mu
	t.serial.Store(saved.serial)
	err = d.openLeaves()
	if err != nil {
		return nil, err
	}
	t.leaves, err = options.Reader.Open(leavesName)
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	err = t.restore(saved)
	if err != nil {
		return nil, errors.Join(err, d.close(), t.leaves.Close())
	}
	return t, nil
}

// restore brings into memory all that a reader should find there.
func (t *Tree) restore(saved *root) error {
	err := t.unspool(saved)
	if err != nil {
		return err
	}
	t.reels = saved.reels
	var branches []*branch
	var extents []*extent
	now := t.now()
	for _, s := range saved.branches {
		b := newBranch(s.low, s.contents)
		b.oldest = now
		b.spooled = s.spooled
		branches = append(branches, b)
		t.noteGrowth(b, s.buffer.memory())
		extents = append(extents, s.layers()...)
	}
	t.level.Store(newLevel(branches))
	t.space.restore(slices.Concat(extents, t.reels))
	err = t.readLastFrames(extents, func(i int, payload []byte) { extents[i].setIndex(slices.Clone(payload)) })
	if err != nil {
		return err
	}
	for _, e := range extents {
		t.indexedBytes += e.memory()
	}
	return t.Scan([]byte{directoryTable}, []byte{directoryTable + 1}, func(key, value []byte) bool {
		t.directories.put(t.secret.hash(key), key, value)
		return t.directories.isWhole()
	})
}

// A secret keys the hash of the filters and the caches. It is as old as the store.
type secret [2]uint64

func (s secret) hash(key []byte) uint64 { return siphash.Hash(s[0], s[1], key) }

// Marks implements variant.Store.
func (t *Tree) Marks() (oldest, newest uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.oldest, t.newest
}

// Apply adds a sorted batch, and makes the tree that checkpoint.
func (t *Tree) Apply(checkpoint uint64, changes record.Batch) error {
	return t.change(len(changes), maxBufferBytes, func() {
		t.addCheckpoint(changes)
		t.applied = max(t.applied, checkpoint)
	})
}

// Load adds a sorted batch that belongs to no checkpoint.
func (t *Tree) Load(records record.Batch) error {
	return t.change(len(records), maxLoadedBytes, func() { t.add(records, graftBytes, t.applied) })
}

// change has a function add so many bytes, unless the files have been harmed, and then makes room.
func (t *Tree) change(bytes, maxBranchBytes int, add func()) error {
	err := t.disk.checkFiles()
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.failure = errors.Join(t.failure, err)
		return t.failure
	}
	add()
	t.isCommitted = false
	t.turnWheel(bytes)
	return t.makeRoom(maxBranchBytes)
}

// add buffers changes that came after a checkpoint.
func (t *Tree) add(changes record.Batch, minGraftBytes int, after uint64) {
	t.edition.Add(1)
	defer t.edition.Add(1)
	now := t.now()
	growth := t.logGrowth()
	for share := range t.level.Load().shares(changes) {
		own := share.changes
		if len(own) >= minGraftBytes {
			if beyond := share.branch.beyond(own); len(beyond) >= minGraftBytes {
				t.graft(share.branch, beyond, after)
				own = own[:len(own)-len(beyond)]
			}
		}
		if len(own) > 0 {
			t.noteGrowth(share.branch, share.branch.take(own, t.secret, growth, now))
			t.noteUnsaved(share.branch, after)
		}
	}
	t.refreshCaches(changes)
}

// graft gives records that lie beyond all those of a branch a new branch of their own. So the batches of a resync,
// or of ascending writes, are drained side by side, and none is copied from one buffer to the next meanwhile.
func (t *Tree) graft(b *branch, records record.Batch, after uint64) {
	first, _, _ := records.Next()
	// The records may be a small part of a batch, all of which they would keep alive.
	grafted := newBranch(slices.Clone(first.Key), contents{buffer: adopt(slices.Clone(records))})
	grafted.oldest = t.now()
	t.noteUnsaved(grafted, after)
	t.noteGrowth(grafted, grafted.contents.Load().buffer.memory())
	t.level.Store(t.level.Load().replacing(b, b, grafted))
}

// Close commits. It first drains what is cheap to drain, so that the next Open has less to
// hold, and gives back the room that the file needed for rewriting.
func (t *Tree) Close() error {
	deadline := time.Now().Add(closingTime)
	t.isClosing.Store(true)
	// A plan passes over the branches that are being drained.
	t.drainAll(func() {}, deadline)
	t.drainAll(t.planClosing, deadline)
	err := t.Flush()
	if err == nil {
		t.drainAll(t.planShrinking, deadline)
		err = t.Flush()
	}
	t.committing.Lock()
	defer t.committing.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	if t.wheel.timer != nil {
		t.wheel.timer.Stop()
	}
	t.press()
	return errors.Join(err, t.disk.close(), t.leaves.Close())
}
