package backup

import (
	"context"
	"io"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/record"
)

// Locators visits the locator of every file in a backup that Export has written, and of what its trash can still bring back.
func (j Job) Locators(ctx context.Context, file *io.SectionReader, visit func(locator string)) error {
	_, err := j.read(ctx, file, "marking", func(cell *format.Cell, records record.Batch) error {
		for c := range records.All() {
			if c.Key[0] == trashTable && keyNumber(c.Key) > cell.LeaseMillis {
				c.Value = (&decoder{left: c.Value}).trashed().node
			} else if !holdsNode(c.Key[0], c.Value) {
				continue
			}
			locator := decodeNode(c.Value).Locator
			if locator != "" {
				visit(locator)
			}
		}
		return nil
	})
	return err
}

func holdsNode(table byte, value []byte) bool {
	return table == sharedTable || table == orphanTable || table == entryTable && !isStub(value)
}
