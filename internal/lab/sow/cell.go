package sow

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"

	"ledgerline/internal/core/forward"
	"ledgerline/internal/core/numbering"
	"ledgerline/internal/core/record"
	"ledgerline/internal/lab/naming"
	"ledgerline/meta"
)

// The tables of spec/SPEC.md §2 that a sown cell has.
const (
	accountTable    = 'a'
	gaugeTable      = 'b'
	directoryTable  = 'd'
	entryTable      = 'e'
	backlinkTable   = 'p'
	parentTable     = 'q'
	largeXattrTable = 'x'
	largeValueTable = 'y'
)

const (
	usedGauge   = 1
	rootMode    = 0o1777
	forwardMode = 0o777
	batchBytes  = 4 << 20
)

// A cell makes one cell's records. It holds one batch, and the order of one directory.
type cell struct {
	index   int
	shares  []Share
	globals []byte
	root    node
	// top has the root's entries in order of name: its volumes, and in the first cell forwards to all others.
	top []topEntry

	load  func(record.Batch) error
	batch record.Batch
	// err is load's first, after which no more directories are visited.
	err        error
	key, value encoder
	order      []stem
}

type topEntry struct {
	name string
	node
}

// A stem is the start of an entry's name, which is enough to order it.
type stem struct {
	letters uint64
	owner   uint32
}

func emptyRoot() node { return node{kind: meta.TypeDirectory, number: meta.Root, mode: rootMode} }

func (p Plan) cell(index int, globals []byte) *cell {
	c := &cell{index: index, globals: globals, root: emptyRoot()}
	shape := newShape(p)
	var vouchers strings.Builder
	for i := range p.Shares {
		s := p.shareOf(shape, i)
		c.shares = append(c.shares, s)
		for volume := range uint32(Volumes) {
			name, home := s.VolumeName(int(volume)), s.Cell(int(volume))
			switch {
			case home == index:
				c.top = append(c.top, topEntry{name, s.dirNode(volume)})
				c.root.subdirs++
				vouchers.WriteString(forward.Voucher(name, meta.InCell(index, s.DirNumber(volume))))
			case index == 0:
				target := forward.Target(name, home, 0)
				link := node{kind: meta.TypeSymlink, number: s.DirNumber(volume), mode: forwardMode, size: uint64(len(target)), target: target}
				c.top = append(c.top, topEntry{name, link})
			}
		}
	}
	slices.SortFunc(c.top, func(a, b topEntry) int { return strings.Compare(a.name, b.name) })
	c.root.size = uint64(len(c.top))
	if index == 0 {
		c.root.setXattr(PlanXattr, string(p.text()))
	} else {
		c.root.setXattr(meta.HomesXattr, vouchers.String())
	}
	return c
}

func (c *cell) write(load func(record.Batch) error) error {
	c.load = load
	c.putTotals()
	c.putDirectories()
	c.putEntries()
	c.put(encoder(numbering.GlobalsKey), c.globals)
	c.putBacklinks()
	c.putParents()
	for _, x := range c.root.large {
		c.put(c.key.key(largeXattrTable, meta.Root).rest(x.Name), c.value[:0].uint(uint64(len(x.Value))))
	}
	for _, x := range c.root.large {
		c.put(c.key.key(largeValueTable, meta.Root).rest(x.Name), c.value[:0].rest(x.Value))
	}
	c.flush()
	return c.err
}

// put adds a record, and keeps the memory of its key and value for the next.
func (c *cell) put(key, value encoder) {
	if len(c.batch) >= batchBytes {
		c.flush()
		c.batch = make(record.Batch, 0, batchBytes+meta.MaxPath)
	}
	c.batch.Put(key, value)
	c.key, c.value = key, value
}

func (c *cell) flush() {
	if c.err == nil {
		c.err = c.load(c.batch)
	}
}

// dirs yields the cell's directories in order of number.
func (c *cell) dirs() iter.Seq2[*Share, uint32] {
	return func(yield func(*Share, uint32) bool) {
		for i := range c.shares {
			s := &c.shares[i]
			for _, l := range s.levels {
				for id := l.First; id < l.End() && s.Cell(l.Volume) == c.index; id++ {
					if c.err != nil || !yield(s, id) {
						return
					}
				}
			}
		}
	}
}

// putTotals puts the root's account and the superuser's gauge (spec/SPEC.md §10 and §20).
func (c *cell) putTotals() {
	entries, bytes, room := c.root.size, lengthOf(c.root.large), lengthOf(c.root.large)
	for _, e := range c.top {
		room += uint64(len(e.target))
	}
	for s, id := range c.dirs() {
		d := s.Dir(id)
		entries += uint64(d.Subdirs.Count) + uint64(d.Files.Count)
		for file := d.Files.First; file < d.Files.End(); file++ {
			size, _ := s.Content(naming.FileID(file), 0)
			bytes = min(bytes+size, meta.Uncounted)
		}
	}
	c.put(c.key.key(accountTable, meta.Root), c.value[:0].int(int64(entries)).int(int64(bytes)).uint(0, 0))
	c.put(c.key.key(gaugeTable, usedGauge).be64(0), c.value[:0].int(int64(room+entries*meta.RoomUnit)))
}

func (c *cell) putTop(table byte, kind meta.Type) {
	for _, e := range c.top {
		if e.kind == kind {
			c.put(c.key.key(table, meta.Root).rest(e.name), e.encode(c.value))
		}
	}
}

func (c *cell) putDirectories() {
	c.put(c.key.key(directoryTable, 0), c.root.encode(c.value))
	c.putTop(directoryTable, meta.TypeDirectory)
	for s, id := range c.dirs() {
		for _, e := range c.inOrder(s, naming.Dir, s.Dir(id).Subdirs) {
			n := s.dirNode(e.owner)
			c.put(s.AppendName(c.key.key(directoryTable, s.DirNumber(id)), naming.Make(naming.Dir, e.owner, 0)), n.encode(c.value))
		}
	}
}

func (c *cell) putEntries() {
	c.putTop(entryTable, meta.TypeSymlink)
	for s, id := range c.dirs() {
		for _, e := range c.inOrder(s, naming.File, s.Dir(id).Files) {
			value := s.encodeFile(c.value, c.index, e.owner)
			c.put(s.AppendName(c.key.key(entryTable, s.DirNumber(id)), naming.Make(naming.File, e.owner, 0)), value)
		}
	}
}

// inOrder sorts some entries by name. The result lasts until the next call.
func (c *cell) inOrder(s *Share, kind naming.Kind, owners Run) []stem {
	c.order = c.order[:0]
	for owner := owners.First; owner < owners.End(); owner++ {
		c.key = s.AppendName(c.key[:0], naming.Make(kind, owner, 0))
		c.order = append(c.order, stem{binary.BigEndian.Uint64(c.key), owner})
	}
	slices.SortFunc(c.order, func(a, b stem) int { return cmp.Compare(a.letters, b.letters) })
	return c.order
}

func (c *cell) putBacklinks() {
	for i := range c.shares {
		s := &c.shares[i]
		for volume := range Volumes {
			if c.index == 0 && s.Cell(volume) != 0 {
				c.put(c.key.key(backlinkTable, s.DirNumber(uint32(volume))).be64(meta.Root).rest(s.VolumeName(volume)), c.value[:0])
			}
		}
		for home := uint32(0); home < s.homes && c.err == nil; home++ {
			if s.Cell(int(home%Volumes)) == c.index {
				c.putBacklinksOf(s, s.home(home))
			}
		}
	}
}

func (c *cell) putBacklinksOf(s *Share, h Home) {
	for file := h.First; file < h.End(); file++ {
		place := c.key.key(backlinkTable, s.FileNumber(file)).be64(s.DirNumber(h.Dir))
		key := encoder(s.AppendName(place, naming.Make(naming.File, file, 0)))
		if !s.plan.Locators {
			key = key[:len(place)+naming.BacklinkPrefix].rest("/")
		}
		c.put(key, c.value[:0])
	}
}

func (c *cell) putParents() {
	for s, id := range c.dirs() {
		key := c.key.key(parentTable, s.DirNumber(id))
		if id < Volumes {
			c.put(key, c.value[:0].uint(meta.Root).rest(s.VolumeName(int(id))))
		} else {
			c.put(key, s.AppendName(c.value[:0].uint(s.DirNumber(s.Dir(id).Parent)), naming.Make(naming.Dir, id, 0)))
		}
	}
}

func (s *Share) dirNode(id uint32) node {
	d := s.Dir(id)
	subdirs := uint64(d.Subdirs.Count)
	return node{kind: meta.TypeDirectory, number: s.DirNumber(id), mode: naming.DirMode, size: subdirs + uint64(d.Files.Count), subdirs: subdirs}
}

// encodeFile writes a file's node over a buffer.
func (s *Share) encodeFile(buffer encoder, cell int, file uint32) encoder {
	size, digest := s.Content(naming.FileID(file), 0)
	n := node{kind: meta.TypeFile, number: s.FileNumber(file), mode: naming.FileMode, size: size, digest: string(digest[:])}
	if s.plan.Locators {
		n.locator = s.locator(meta.InCell(cell, n.number))
	} else {
		n.prefix = naming.BacklinkPrefix
	}
	if file%naming.XattrEvery == 0 {
		n.setXattr(naming.XattrName, s.Xattr(naming.FileID(file), 0))
	}
	return n.encode(buffer)
}

// locator has the form that package locator reads, with one cluster and one era for all files. No store has its blob.
func (s *Share) locator(inode uint64) string {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
	var random [16]byte
	noise := s.Key + inode
	for i := range random {
		noise = naming.Hash(noise)
		random[i] = letters[noise%uint64(len(letters))]
	}
	cluster := naming.Hash(uint64(s.plan.Seed))
	return fmt.Sprintf("%016x/%02x/%d-%d-%s-%016x%016x", cluster, byte(noise>>8), inode, inode, random[:], beganNanos, naming.Hash(cluster))
}
