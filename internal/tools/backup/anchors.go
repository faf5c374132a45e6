package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// A lock of rules 4 protects no path, and one of rules 5 perhaps only one (spec/SPEC.md §19). An import sees the whole
// tree, so it protects them all. An inode whose every link lies too deep is left alone, since it must be moved up to be reached.

// claim is what some locks ask of each directory above them.
type claim struct{ governanceSecond, complianceSecond, pins uint64 }

func (c claim) plus(other claim) claim {
	return claim{max(c.governanceSecond, other.governanceSecond), max(c.complianceSecond, other.complianceSecond), c.pins + other.pins}
}

func (e encoder) claim(c claim) encoder {
	return e.uint(c.governanceSecond, c.complianceSecond, c.pins)
}

func (d *decoder) claim() claim { return claim{d.uint(), d.uint(), d.uint()} }

func claimOf(n *node, now time.Time) (c claim) {
	if n.member {
		return c
	}
	c.pins = oneIf(len(n.Holds) > 0)
	if n.RetainUntil > now.UnixNano() {
		second := uint64(n.RetainUntil)/uint64(time.Second) + 1
		c.governanceSecond = second * oneIf(n.RetainMode == meta.Governance)
		c.complianceSecond = second * oneIf(n.RetainMode == meta.Compliance)
	}
	return c
}

// anchors are the changes of nodes that an import makes for that in one cell.
type anchors struct {
	// edits has those of each node under its editKey and a serial.
	edits *spill.Sorter
	// atTop has the edits of the root's entries by inode, since the mender may rename those.
	atTop map[uint64]edit
	// sorted gives the edits once all have been made.
	sorted *puller
}

type edit struct {
	claim
	pinned pinned
}

func (e edit) plus(other edit) edit {
	return edit{e.claim.plus(other.claim), cmp.Or(e.pinned, other.pinned)}
}

// newAnchors reads a whole section.
func (j Job) newAnchors(ctx context.Context, s *section, imported time.Time) (*anchors, error) {
	a := &anchors{edits: j.Scratch.Sorter(), atTop: map[uint64]edit{}}
	p := newAnchorPlan(j.Scratch, a, imported)
	defer p.close()
	err := j.readSection(ctx, s, "reading", destination{report: new(Report), put: p.add, end: func() error { return p.finish(ctx) }})
	if err != nil {
		a.edits.Close()
		return nil, err
	}
	a.sorted = newPuller(a.edits)
	return a, nil
}

func (a *anchors) close() {
	a.sorted.stop()
	a.edits.Close()
}

func isAtTop(key []byte) bool {
	return (key[0] == directoryTable || key[0] == entryTable) && keyNumber(key) == meta.Root
}

// editKey sorts as the records' keys do, since no name holds a zero byte.
func editKey(key []byte) encoder { return encoder(slices.Clip(key)).byte(0) }

// before returns the destination of the cell's records, which passes them on with their anchors.
func (a *anchors) before(to destination) destination {
	put := func(key, value []byte) error {
		if key[0] != directoryTable && key[0] != entryTable && key[0] != sharedTable || isStub(value) {
			return to.put(key, value)
		}
		var e edit
		if isAtTop(key) {
			e = a.atTop[decodeNode(value).Inode]
		}
		for prefix := editKey(key); a.sorted.more && bytes.HasPrefix(a.sorted.next.Key, prefix); a.sorted.pass() {
			d := &decoder{left: a.sorted.next.Value}
			e = e.plus(edit{d.claim(), pinned{d.uint(), d.uint()}})
		}
		if e != (edit{}) {
			value = e.apply(decodeNode(value))
		}
		return errors.Join(a.sorted.failure, to.put(key, value))
	}
	return destination{report: to.report, put: put, end: to.end}
}

func (e edit) apply(n node) []byte {
	n.pins += e.pins
	n.anchor.pinned = cmp.Or(e.pinned, n.anchor.pinned)
	if n.Inode != meta.Root {
		n.anchor.governanceSecond = max(n.anchor.governanceSecond, e.governanceSecond)
		n.anchor.complianceSecond = max(n.anchor.complianceSecond, e.complianceSecond)
	}
	return n.encode()
}

// anchorPlan works out one cell's anchors, in sorters, since a tree need not fit in memory.
type anchorPlan struct {
	*anchors
	rowWriter
	scratch spill.Scratch
	now     time.Time
	locks   uint64

	ancestry *ancestry
	// shared has each locked shared file, and the directories of all stubs.
	shared *spill.Sorter
	// claims has the ancestor beyond the near way of each directory that is too deep, and the locked inodes in each directory.
	claims *spill.Sorter
	// locked has each locked inode's claim, pins and key, and its parents in order.
	locked *spill.Sorter
	// sums has an ancestor of each directory, and the claims from less far beneath it than that is above.
	sums *spill.Sorter
	// keys has each directory's key, and in the end its claims.
	keys *spill.Sorter
}

func newAnchorPlan(s spill.Scratch, a *anchors, now time.Time) *anchorPlan {
	return &anchorPlan{
		anchors: a, scratch: s, now: now,
		ancestry: newAncestry(s), shared: s.Sorter(), claims: s.Sorter(), locked: s.Sorter(), sums: s.Sorter(), keys: s.Sorter(),
	}
}

func (p *anchorPlan) close() {
	p.ancestry.close()
	for _, s := range []*spill.Sorter{p.shared, p.claims, p.locked, p.sums, p.keys} {
		s.Close()
	}
}

func (p *anchorPlan) add(key, value []byte) error {
	table := key[0]
	if table != directoryTable && table != entryTable && table != sharedTable {
		return nil
	}
	above := keyNumber(key)
	if isStub(value) {
		p.row(p.shared, (&decoder{left: value[1:]}).uint(), ownRow, encoder{}.uint(above))
		return nil
	}
	n := decodeNode(value)
	if c := claimOf(&n, p.now); c != (claim{}) && n.Inode != meta.Root {
		p.locks++
		p.row(p.locked, n.Inode, aboutRow, append(encoder{}.claim(c).uint(n.anchor.pinned.first, n.anchor.pinned.last), key...))
		if table == sharedTable {
			p.row(p.shared, n.Inode, aboutRow, encoder{}.uint(n.Inode))
		} else {
			p.row(p.claims, above, ownRow, encoder{}.uint(n.Inode))
		}
	}
	if table != directoryTable {
		return nil
	}
	p.row(p.keys, n.Inode, aboutRow, key)
	if n.Inode == meta.Root {
		return nil
	}
	p.row(p.sums, n.Inode, aboutRow, encoder{}.uint(above))
	p.row(p.sums, n.Inode, ownRow, encoder{}.claim(claim{}))
	return p.ancestry.add(n.Inode, above)
}

func (p *anchorPlan) finish(ctx context.Context) error {
	if p.locks == 0 {
		return nil
	}
	for _, step := range []func(context.Context) error{p.markDeep, p.claimShared, p.findParents, p.claimParents, p.sumUp, p.editDirectories} {
		err := step(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *anchorPlan) markDeep(ctx context.Context) error {
	mark := func(directory, beyond uint64) { p.row(p.claims, directory, aboutRow, encoder{}.uint(beyond)) }
	return p.ancestry.climb(ctx, mark, mark)
}

// claimShared claims every place of a shared file.
func (p *anchorPlan) claimShared(ctx context.Context) error {
	return eachRow(ctx, p.shared, func(_ uint64, _ byte, about []byte, stub *decoder) {
		if about != nil {
			p.row(p.claims, stub.uint(), ownRow, about)
		}
	})
}

func (p *anchorPlan) findParents(ctx context.Context) error {
	return eachRow(ctx, p.claims, func(directory uint64, _ byte, tooDeep []byte, value *decoder) {
		p.row(p.locked, value.uint(), ownRow, encoder{}.uint(directory, (&decoder{left: tooDeep}).uint()))
	})
}

// parent is a directory in which a locked inode has a place. beyond is 0 unless that place is too deep.
type parent struct{ directory, beyond uint64 }

func (p *anchorPlan) claimParents(ctx context.Context) error {
	return eachNumber(ctx, p.locked, func(inode uint64, about *decoder, rows []*decoder) {
		c := about.claim()
		had := pinned{about.uint(), about.uint()}
		var parents []parent
		for _, row := range rows {
			parents = append(parents, parent{row.uint(), row.uint()})
		}
		if !slices.ContainsFunc(parents, func(above parent) bool { return above.beyond == 0 }) {
			return
		}
		if c.pins > 0 {
			p.edit(inode, about.left, edit{pinned: pinned{parents[0].directory, parents[len(parents)-1].directory}})
		}
		for _, above := range slices.Compact(parents) {
			p.row(p.sums, above.directory, ownRow, encoder{}.claim(claim{c.governanceSecond, c.complianceSecond, 0}))
			if c.pins == 0 || had.has(above.directory) {
				continue
			}
			p.row(p.sums, above.directory, ownRow, encoder{}.claim(claim{pins: 1}))
			if above.beyond != 0 {
				p.row(p.sums, above.beyond, ownRow, encoder{}.claim(claim{pins: minusOne}))
			}
		}
	})
}

// sumUp doubles the distance to each directory's ancestor until no claim can come from further down.
// The backup has been checked, so its tree has no cycle. The bound is for a file that has changed since.
func (p *anchorPlan) sumUp(ctx context.Context) error {
	for reach := uint64(1); reach <= meta.MaxNumber; reach *= 2 {
		sent, err := p.sendUp(ctx, reach)
		if err != nil || !sent {
			return err
		}
		err = p.receive(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}

// sendUp adds up each directory's claims, and gives the sum to its ancestor as well, which is reach above it.
// No second may go beyond the near way, since it cannot be taken back there as a pin is.
func (p *anchorPlan) sendUp(ctx context.Context, reach uint64) (sent bool, err error) {
	old := p.sums
	defer old.Close()
	p.sums = p.scratch.Sorter()
	var directory, ancestor uint64
	var sum claim
	flush := func() {
		if directory == 0 {
			return
		}
		p.row(p.sums, directory, ownRow, encoder{}.claim(sum))
		if ancestor != 0 {
			sent = true
			if reach >= meta.MaxSteps {
				sum = claim{pins: sum.pins}
			}
			p.row(p.sums, directory, aboutRow, encoder{}.uint(ancestor))
			p.row(p.sums, ancestor, childRow, encoder{}.claim(sum).uint(directory))
		}
	}
	err = eachRow(ctx, old, func(number uint64, _ byte, about []byte, value *decoder) {
		if number != directory {
			flush()
			directory, ancestor, sum = number, (&decoder{left: about}).uint(), claim{}
		}
		sum = sum.plus(value.claim())
	})
	flush()
	return sent, err
}

// receive makes the claims that were sent up their receivers' own, and gives each sender its ancestor's ancestor.
func (p *anchorPlan) receive(ctx context.Context) error {
	old := p.sums
	defer old.Close()
	p.sums = p.scratch.Sorter()
	return eachRow(ctx, old, func(directory uint64, kind byte, ancestor []byte, value *decoder) {
		p.row(p.sums, directory, ownRow, encoder{}.claim(value.claim()))
		if kind == childRow && ancestor != nil {
			p.row(p.sums, value.uint(), aboutRow, ancestor)
		}
	})
}

func (p *anchorPlan) editDirectories(ctx context.Context) error {
	err := eachRow(ctx, p.sums, func(directory uint64, _ byte, _ []byte, value *decoder) {
		if c := value.claim(); c != (claim{}) {
			p.row(p.keys, directory, ownRow, encoder{}.claim(c))
		}
	})
	if err != nil {
		return err
	}
	return eachRow(ctx, p.keys, func(directory uint64, _ byte, key []byte, value *decoder) {
		if key != nil {
			p.edit(directory, key, edit{claim: value.claim()})
		}
	})
}

func (p *anchorPlan) edit(inode uint64, key []byte, e edit) {
	if isAtTop(key) {
		p.atTop[inode] = p.atTop[inode].plus(e)
		return
	}
	p.serial++
	_ = p.edits.Put(editKey(key).be64(p.serial), encoder{}.claim(e.claim).uint(e.pinned.first, e.pinned.last))
}
