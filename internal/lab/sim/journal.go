package sim

import (
	"bytes"
	"math"

	"ledgerline/internal/core/wal"
)

const journalDir = "journal"

// hasJournaled reports whether an executor's journal would have a round after a power cut.
// Its records are masked, so it is opened as a log. The newest segment nearly always tells.
func (p *process) hasJournaled(roundHash []byte) bool {
	found := p.journalRotted || bytes.Equal(p.journaled, roundHash)
	for _, segments := range [...]int{1, 3, math.MaxInt} {
		if found {
			break
		}
		// A journal that cannot be opened has only the rounds that were visited.
		_, _ = wal.OpenRecent(p.site.disk.Synced(journalDir), journalDir, segments, func(_ wal.Location, record []byte) error {
			found = found || bytes.Contains(record, roundHash)
			return nil
		})
	}
	if found {
		p.journaled = roundHash
	}
	return found
}
