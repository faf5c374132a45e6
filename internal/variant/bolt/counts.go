package bolt

const (
	countPartBits = 7
	minCountCells = 8
)

// counts holds a number for each of some inodes, and 0 for all others. Unlike a
// Go map it can be warmed ahead of use. It is split into parts, so that growing
// one is no pause. It is ready for use after reserve.
type counts struct {
	parts [1 << countPartBits]countPart
}

// A countPart is a table with linear probing, at most half full.
type countPart struct {
	cells []countCell // a power of two
	used  int
}

type countCell struct {
	hash  uint64 // of the inode; 0 in a free cell
	count int64
}

func (c *counts) part(hash uint64) *countPart { return &c.parts[hash>>(64-countPartBits)] }

// reserve makes room in empty counts for about so many inodes.
func (c *counts) reserve(inodes int) {
	for i := range c.parts {
		cells := minCountCells
		for cells < 2*inodes/len(c.parts) {
			cells *= 2
		}
		c.parts[i].resize(cells)
	}
}

func (c *counts) warm(inode uint64) {
	hash := scatter(inode)
	cells := c.part(hash).cells
	warm(&cells[hash&uint64(len(cells)-1)])
}

func (c *counts) get(inode uint64) int64 {
	hash := scatter(inode)
	p := c.part(hash)
	return p.cells[p.find(hash)].count
}

// add changes an inode's count, and returns the result.
func (c *counts) add(inode uint64, change int64) int64 {
	hash := scatter(inode)
	p := c.part(hash)
	if 2*p.used >= len(p.cells) {
		p.resize(2 * len(p.cells))
	}
	at := p.find(hash)
	cell := &p.cells[at]
	if cell.hash == 0 {
		cell.hash = hash
		p.used++
	}
	count := cell.count + change
	if cell.count = count; count == 0 {
		p.free(at)
	}
	return count
}

// find returns the cell that has the hash, or else the one that would get it.
func (p *countPart) find(hash uint64) uint64 {
	mask := uint64(len(p.cells) - 1)
	at := hash & mask
	for p.cells[at].hash != hash && p.cells[at].hash != 0 {
		at = (at + 1) & mask
	}
	return at
}

// free empties a cell, and moves back those that had to step over it.
func (p *countPart) free(hole uint64) {
	mask := uint64(len(p.cells) - 1)
	for at := (hole + 1) & mask; p.cells[at].hash != 0; at = (at + 1) & mask {
		if (at-p.cells[at].hash)&mask >= (at-hole)&mask {
			p.cells[hole], hole = p.cells[at], at
		}
	}
	p.cells[hole] = countCell{}
	p.used--
}

func (p *countPart) resize(cells int) {
	old := p.cells
	p.cells = make([]countCell, cells)
	for _, cell := range old {
		if cell.hash != 0 {
			p.cells[p.find(cell.hash)] = cell
		}
	}
}
