package backup

import (
	"context"
	"math"

	"ledgerline/internal/tools/backup/spill"
)

// minusOne takes one from a sum of unsigned numbers.
const minusOne = math.MaxUint64

// pinCheck holds each directory's pins to what lies beneath it. A directory has those of its entries, and one for each
// held inode that pins it. But the pin of a link that is too deep ends with its near way (spec/SPEC.md §11).
type pinCheck struct {
	rowWriter
	// pinned has a row for each pin, and the ancestor beyond the near way of each directory that is too deep.
	pinned *spill.Sorter
	// sums has what directories say, and the parts of what they should.
	sums *spill.Sorter
}

func newPinCheck(s spill.Scratch) *pinCheck { return &pinCheck{pinned: s.Sorter(), sums: s.Sorter()} }

func (c *pinCheck) close() {
	c.pinned.Close()
	c.sums.Close()
}

func (c *pinCheck) addPin(directory uint64) { c.row(c.pinned, directory, ownRow, nil) }

func (c *pinCheck) addDeep(directory, beyond uint64) {
	c.row(c.pinned, directory, aboutRow, encoder{}.uint(beyond))
}

func (c *pinCheck) addDirectory(directory, said, beneath uint64) {
	if said != 0 || beneath != 0 {
		c.row(c.sums, directory, ownRow, encoder{}.uint(said, beneath))
	}
}

func (c *pinCheck) check(ctx context.Context, report *Report) error {
	err := eachRow(ctx, c.pinned, func(directory uint64, _ byte, tooDeep []byte, _ *decoder) {
		c.addDirectory(directory, 0, 1)
		if tooDeep != nil {
			c.addDirectory((&decoder{left: tooDeep}).uint(), 0, minusOne)
		}
	})
	if err != nil {
		return err
	}
	var directory, said, beneath uint64
	judge := func() {
		report.require(said == beneath, "directory %d has %d holds or vaults beneath it, but says %d", directory, int64(beneath), said)
	}
	err = eachRow(ctx, c.sums, func(number uint64, _ byte, _ []byte, value *decoder) {
		if number != directory {
			judge()
			directory, said, beneath = number, 0, 0
		}
		said += value.uint()
		beneath += value.uint()
	})
	judge()
	return err
}
