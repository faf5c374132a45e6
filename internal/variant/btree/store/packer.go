package store

import (
	"bytes"
	"math"
	"slices"
	"sync"
)

const (
	// splitBlocks is the most that one extent's leaves may take. Smaller extents would need more
	// requests of the disk, and larger ones would rewrite more cold leaves beside each hot one.
	splitBlocks = 72
	// cutBlocks is the size of the extents that a long run of records is cut into.
	cutBlocks = 48
)

// A draft is a leaf that has not been written yet.
type draft struct {
	// fence is the shortest key that is above all those of the leaf before, and not above its own.
	fence   []byte
	records []byte
	// count includes the deletions.
	count, deletions int
	// hashes has those of its keys that belong in the filter and, in a patch, those of the groups that begin in it.
	hashes []uint64
}

func (d *draft) blocks() int { return blocksFor(len(d.records)) }

var drafts = sync.Pool{New: func() any { return &draft{records: make([]byte, 0, blockBytes+512), hashes: make([]uint64, 0, 96)} }}

// A packer turns ascending records into extents. It leaves no room in a leaf,
// since none is ever changed in place.
type packer struct {
	tree *Tree
	// isPatch says that all must go in one extent.
	isPatch bool
	lastKey []byte
	last    fields
	// verbatim is what followed the last record in its old leaf, provided that both leaves have the same fields
	// there. The first record of that needs no encoding, and between two changes that is true of nearly all.
	verbatim []byte
	// waiting has the leaves that are in no extent yet, of which the last is still being filled.
	waiting []*draft
	// fullBlocks counts the blocks of all of those but the last.
	fullBlocks int
	written    []piece
	err        error
}

// A piece is a new extent, with the lowest key that belongs to it.
type piece struct {
	low    []byte
	extent *extent
}

func (p *packer) add(r *row) bool {
	leaf := p.fit(r)
	if leaf == nil {
		leaf = p.beginLeaf(r.key[:sharedBytes(p.lastKey, r.key)+1])
		p.verbatim = nil
		p.last = fields{}
		leaf.records = appendRow(leaf.records, nil, &p.last, r)
	}
	if p.isPatch && len(r.key) >= groupBytes && !bytes.HasPrefix(p.lastKey, r.key[:groupBytes]) {
		leaf.hashes = append(leaf.hashes, p.tree.secret.hash(r.key[:groupBytes]))
	}
	p.lastKey = append(p.lastKey[:0], r.key...)
	p.note(leaf, r.key)
	if r.isDeleted() {
		leaf.deletions++
	}
	return p.err == nil
}

func (p *packer) note(leaf *draft, key []byte) {
	leaf.count++
	if isFiltered(key) {
		leaf.hashes = append(leaf.hashes, p.tree.secret.hash(key))
	}
}

// addRun is given the row that was added last, and the rest of its leaf. It adds in one copy the records that need no
// encoding, that fit, and that are plainly below a key, if that is not nil. It moves the row past those, and returns the rest.
func (p *packer) addRun(r *row, rest, until []byte) []byte {
	if len(p.verbatim) == 0 {
		return rest
	}
	leaf := p.waiting[len(p.waiting)-1]
	room := leaf.blocks()*blockBytes - frameHeaderBytes - len(leaf.records)
	matched := sharedBytes(r.key, until)
	taken := 0
	for taken < len(rest) {
		body := r.fields.read(rest[taken:])
		suffix := body[:r.fields[suffixField]]
		end := len(rest) - len(body) + len(suffix) + int(r.fields[tailField])
		shared := int(r.fields[sharedField])
		isBelow := until == nil || shared > matched || shared == matched && suffix[0] < until[matched]
		if end > room || !isBelow {
			r.fields = p.last
			break
		}
		r.takeSuffix(suffix)
		p.note(leaf, r.key)
		p.last = r.fields
		taken = end
	}
	leaf.records = append(leaf.records, rest[:taken]...)
	p.lastKey = append(p.lastKey[:0], r.key...)
	p.verbatim = rest[taken:]
	return p.verbatim
}

// fit adds a record to the last leaf and returns that, unless it would take another block.
func (p *packer) fit(r *row) *draft {
	if len(p.waiting) == 0 {
		return nil
	}
	leaf := p.waiting[len(p.waiting)-1]
	longer := p.appendNext(leaf.records, r)
	if blocksFor(len(longer)) > leaf.blocks() {
		p.fullBlocks += leaf.blocks()
		// The draft keeps any room that the try took, or each large record would cost an allocation.
		leaf.records = longer[:len(leaf.records)]
		return nil
	}
	leaf.records = longer
	return leaf
}

func (p *packer) appendNext(leaf []byte, r *row) []byte {
	isVerbatim := len(p.verbatim) > 0 && len(r.encoded) > 0 && &p.verbatim[0] == &r.encoded[0]
	p.verbatim = r.following
	if isVerbatim {
		p.last = r.fields
		return append(leaf, r.encoded...)
	}
	leaf = appendRow(leaf, p.lastKey, &p.last, r)
	if p.last != r.fields {
		p.verbatim = nil
	}
	return leaf
}

func (p *packer) beginLeaf(fence []byte) *draft {
	// Enough is held back that the last extent is not a small one.
	if p.fullBlocks >= 2*cutBlocks && !p.isPatch {
		p.writeExtent(cutBlocks)
	}
	leaf := drafts.Get().(*draft)
	*leaf = draft{fence: append(leaf.fence[:0], fence...), records: leaf.records[:0], hashes: leaf.hashes[:0]}
	p.waiting = append(p.waiting, leaf)
	return leaf
}

func (p *packer) finish() ([]piece, error) {
	if p.isPatch {
		p.writeExtent(math.MaxInt)
	} else if p.fullBlocks >= splitBlocks {
		p.writeExtent(p.fullBlocks / 2)
	}
	for len(p.waiting) > 0 {
		p.writeExtent(2 * cutBlocks)
	}
	if len(p.written) > 0 {
		p.written[len(p.written)-1].extent.lastKey = p.lastKey
	}
	return p.written, p.err
}

// writeExtent writes waiting leaves until it has so many blocks of them, or there are no more.
func (p *packer) writeExtent(blocks int) {
	e := &extent{serial: p.tree.serial.Add(1)}
	count := 0
	for count < len(p.waiting) && e.leafBlocks < blocks {
		e.leafBlocks += p.waiting[count].blocks()
		e.records += p.waiting[count].count
		e.deletions += p.waiting[count].deletions
		count++
	}
	leaves := p.waiting[:count]
	keysPerWord := filterKeysPerWord
	if p.isPatch {
		keysPerWord = patchKeysPerWord
	}
	e.setIndex(newIndex(leaves, keysPerWord))
	e.indexOffset = e.index.block(count-1)*blockBytes + frameHeaderBytes + len(leaves[count-1].records)
	e.run = p.tree.space.allocate(int64(blocksFor(e.indexOffset + len(e.index))))
	p.written = append(p.written, piece{low: bytes.Clone(leaves[0].fence), extent: e})

	image, release := p.tree.borrow(int(e.blocks))
	defer release()
	clear(image)
	for i, leaf := range leaves {
		block := e.index.block(i)
		appendFrame(image[:block*blockBytes], e.salt(block), leaf.records)
		drafts.Put(leaf)
	}
	appendFrame(image[:e.indexOffset], e.salt(e.leafBlocks), e.index)
	p.waiting = slices.Delete(p.waiting, 0, count)
	p.fullBlocks -= e.leafBlocks
	if p.err == nil {
		p.err = p.tree.disk.writeLeaves(image, e.start*blockBytes)
	}
}
