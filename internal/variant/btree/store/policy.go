package store

import (
	"bytes"
	"math"
)

// A drain of the base costs all of it, however little the buffer holds. A patch costs only what it holds, but each
// makes a listing read more, so a branch has few and merges them again. The spool costs memory. These choose among the three.
const (
	// A base is drained when the changes above it reach a load from minBaseLoad to maxBaseLoad. That differs from one
	// to the next, or else all the branches of an evenly changed store would be drained in the same lap.
	minBaseLoad, maxBaseLoad = 0.5, 1.5
	// The trash waits so many times longer. Nothing in it is overwritten, so its patches waste no room, and it is seldom read.
	trashPatience = 2.5
	// A buffer becomes a patch in its turn if it has gained freshLoad since it was spooled, or has patchLoad in all.
	freshLoad, patchLoad = 1.0 / 12, 1.0 / 3
	// closingLoad is worth draining when no more will come.
	closingLoad = 1.0 / 16
	// A buffer with fullLoad and bulkBytes does not wait for its turn, since that can save little more of the writing.
	fullLoad = 4.0
	// bulkBytes is more than ordinary writes bring to one branch in a checkpoint.
	bulkBytes = 1 << 20
	// requestBytes is what the disk could have transferred for the cost of a drain's two requests.
	requestBytes = 32 << 10
	// maxPatchReads take about ten times as long as draining the base.
	maxPatchReads = 2048
)

// loadOf is the size of some changes as a share of what draining the base would cost.
// Deletions are small, but slow readers down by their number, so that counts too.
func (c *contents) loadOf(size, records int) float64 {
	costBytes := requestBytes
	costRecords := requestBytes / 64
	if c.depth > 0 {
		costBytes += c.stack[0].leafBlocks * blockBytes
		costRecords += c.stack[0].records
	}
	return max(float64(size)/float64(costBytes), float64(records)/float64(costRecords))
}

func (c *contents) bufferLoad() float64 { return c.loadOf(c.buffer.liveBytes(), len(c.buffer.order)) }

// load is that of the buffer and the patches together.
func (c *contents) load() float64 {
	size, records := c.buffer.liveBytes(), len(c.buffer.order)
	for _, e := range c.patches() {
		size += e.leafBlocks * blockBytes
		records += e.records
	}
	return c.loadOf(size, records)
}

// isHollow says that a listing would pass over more deleted records here than it finds. A row of such
// branches would make one request cost any amount, so they do not wait. Nobody lists sessions' records.
// Audit pages are so large that their deletions would never add up to a load, and their room never come free.
func (c *contents) isHollow() bool {
	const fewDeletions = 512
	if c.buffer.deletions == 0 {
		// A hollow branch is never patched, so only further deletions can make it so.
		return false
	}
	deletions, tolerated := c.buffer.deletions, fewDeletions
	if c.depth > 0 {
		// A branch of large records, or one that has been thinned, has few in all.
		records := c.stack[0].records
		tolerated = records/2 + min(fewDeletions, records/4)
	}
	for _, e := range c.patches() {
		deletions += e.deletions
	}
	if deletions <= tolerated {
		return false
	}
	stem := c.buffer.stem
	return len(stem) == 0 || isFiltered(stem) || stem[0] == backlinkTable || stem[0] == trashTable || stem[0] == pageTable
}

func (c *contents) isFull() bool {
	return c.buffer.liveBytes() >= bulkBytes && c.bufferLoad() >= fullLoad
}

// isSwollen says that every plan must look at the branch.
func (c *contents) isSwollen() bool { return len(c.buffer.log) >= bulkBytes || c.isHollow() }

func (b *branch) isOverread() bool { return b.patchReads.Load() >= maxPatchReads }

// isBaseDue says that a drain of the branch should merge all its layers.
func (t *Tree) isBaseDue(b *branch) bool {
	c := b.contents.Load()
	if c.depth == 0 {
		return c.load() >= minBaseLoad
	}
	_, spread := math.Modf(float64(c.stack[0].serial%(1<<20))*math.Phi + t.phase)
	dueLoad := minBaseLoad + spread*(maxBaseLoad-minBaseLoad)
	if bytes.HasPrefix(b.low, []byte{trashTable}) {
		dueLoad *= trashPatience
	}
	return c.load() >= dueLoad || b.isOverread() || c.isHollow()
}

// isWorthDraining says that a branch whose turn has come should be drained or patched, and not spooled.
func (t *Tree) isWorthDraining(b *branch) bool {
	c := b.contents.Load()
	if t.isBaseDue(b) {
		return true
	}
	freshBytes := min(len(c.buffer.log)-b.spooled.logBytes, c.buffer.liveBytes())
	return c.loadOf(freshBytes, 0) >= freshLoad || c.bufferLoad() >= patchLoad
}

// layersToKeep says how many layers a drain leaves as they are. It merges the buffer with the others.
//
// While there is room it keeps all. Otherwise a layer is merged once the patches above it have cost as much as it would,
// times the places that they have. For buffers of one size, that is the least writing that so few layers allow.
func (t *Tree) layersToKeep(b *branch) int {
	c := b.contents.Load()
	if t.isClosing.Load() || b.isMoving || len(c.buffer.order) == 0 || t.isBaseDue(b) {
		return 0
	}
	if c.depth < maxLayers {
		return c.depth
	}
	kept := maxLayers - 1
	for kept > 0 && c.stack[kept-1].coveredBlocks >= int64(maxLayers-kept)*c.stack[kept-1].blocks {
		kept--
	}
	return kept
}
