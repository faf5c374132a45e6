package meta

// Each cell numbers its own inodes, versions, leases and sessions. A client of
// several cells keeps them apart by the cell's index, in the bits above these.
// The first cell's numbers are thus unchanged, and so is Root.
const numberBits = 48

// MaxNumber is the highest number that a cell may draw.
const MaxNumber = 1<<numberBits - 1

// MaxCells is the most cells that a cluster can have.
const MaxCells = 1 << 10

// CellOf returns the index of the cell that an inode, lease or session belongs to.
func CellOf(number uint64) int { return int(number >> numberBits) }

// InCell makes a cell's own number one that is unique in the cluster.
func InCell(cell int, number uint64) uint64 {
	if number <= Root {
		return number
	}
	return uint64(cell)<<numberBits | number
}

// Localize turns the numbers of a request into those that their cell knows.
func (r *Request) Localize() {
	for _, number := range [...]*uint64{&r.Session, &r.At, &r.HintAt, &r.ToAt, &r.IfInode, &r.IfVersion, &r.IfTarget, &r.IfTargetVersion, &r.Lease, &r.Cached} {
		*number &= 1<<numberBits - 1
	}
}

// Globalize makes the numbers of a cell's reply unique in the cluster.
func (p *Reply) Globalize(cell int) {
	p.Attr.globalize(cell)
	p.Page.cell = cell
	p.Session, p.Lease.ID, p.Lease.Inode = InCell(cell, p.Session), InCell(cell, p.Lease.ID), InCell(cell, p.Lease.Inode)
	for i := range p.Events {
		p.Events[i].Inode = InCell(cell, p.Events[i].Inode)
		p.Events[i].Detail.Directory = InCell(cell, p.Events[i].Detail.Directory)
	}
	for i := range p.Places {
		p.Places[i].Directory = InCell(cell, p.Places[i].Directory)
	}
	if p.Moves != nil {
		for i, directory := range p.Moves.Directories {
			p.Moves.Directories[i] = InCell(cell, directory)
		}
		for i, arrival := range p.Moves.Arrivals {
			p.Moves.Arrivals[i] = Arrival{InCell(cell, arrival.Inode), InCell(cell, arrival.Directory)}
		}
	}
	for i := range p.Trash {
		p.Trash[i].globalize(cell)
	}
	if p.Cache != nil {
		p.Cache.ID = InCell(cell, p.Cache.ID)
		p.Cache.Directory.globalize(cell)
	}
	p.Usage.Account = InCell(cell, p.Usage.Account)
	p.Vault.Inode = InCell(cell, p.Vault.Inode)
}

func (a *Attr) globalize(cell int) {
	a.Inode, a.Parent, a.Version = InCell(cell, a.Inode), InCell(cell, a.Parent), InCell(cell, a.Version)
}

// Entry is a name in a directory.
type Entry struct {
	Name string
	Attr Attr
}

// PageOf makes a page of entries that are in order, and may come from several cells.
func PageOf(entries []Entry) Page {
	if len(entries) == 0 {
		return Page{}
	}
	return Page{merged: &entries, Len: len(entries), Last: entries[len(entries)-1].Name}
}
