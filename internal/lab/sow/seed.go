package sow

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"time"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/numbering"
	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// A plan travels as a backup of empty cells, so "ledgerline import" lays out the cluster and brings it to each
// executor. Only the build with faults looks for the plan in the root. To any other it is an ordinary attribute.

// seedXattr holds the cell's index, a space and the plan. A sown root lacks it, so its backup is not sown again.
const seedXattr = "user.ledgerline-lab.seed"

// WriteBackup writes the backup from which the plan's cluster is imported.
func (p Plan) WriteBackup(to io.Writer) error {
	w := format.NewWriter(to)
	for index := range p.Cells {
		w.Begin(format.Cell{Name: fmt.Sprintf("cell-%d", index), Checkpoint: 1, Rules: meta.NewestRules, Taken: time.Now()})
		c := &cell{root: emptyRoot(), globals: p.globals()}
		// The padding makes the attribute large, and so a record that is found by its key.
		c.root.setXattr(seedXattr, fmt.Sprintf("%d %-*s", index, meta.SmallXattrBytes, p.text()))
		err := c.write(func(records record.Batch) error {
			for r := range records.All() {
				_ = w.Put(r.Key, r.Value) // End returns the first error
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	_, err := w.End()
	return err
}

// globals have a base above all the plan's numbers.
func (p Plan) globals() []byte {
	return encoder{}.uint(p.Share(p.Shares).DirNumber(0), meta.LongestTermSeconds, 0, 0, 0, 0, 0)
}

// Grow passes a batch of a seed on, unless it holds a plan. Then it passes on the records of that plan's cell.
func Grow(seed record.Batch, load func(record.Batch) error) error {
	planKey := encoder{}.key(largeValueTable, meta.Root).rest(seedXattr)
	var found, globals []byte
	for r := range seed.All() {
		switch {
		case bytes.Equal(r.Key, planKey):
			found = r.Value
		case string(r.Key) == numbering.GlobalsKey:
			globals = r.Value // with the import's leap
		}
	}
	if found == nil {
		return load(seed)
	}
	number, text, _ := bytes.Cut(found, []byte(" "))
	plan, err := ParsePlan(text)
	if err != nil {
		return err
	}
	index, err := strconv.Atoi(string(number))
	if err != nil || index < 0 || index >= plan.Cells || globals == nil {
		return fmt.Errorf("the seed of cell %q is not one that the lab wrote", number)
	}
	return plan.cell(index, globals).write(load)
}

// Records passes on all the records of a cell, in order, in batches that load may keep.
func (p Plan) Records(cell int, load func(record.Batch) error) error {
	return p.cell(cell, p.globals()).write(load)
}
