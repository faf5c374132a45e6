package checkpoint

import (
	"strings"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// Sessions, handles and leases stay in every variant's memory, but their quotas are the same for any memory.
// So the host counts them, and gateways refuse more while two variants have too many (journal/bugs/J65-quotas-and-small-executors.md).
const (
	holdingTables = "hkls"
	mostHoldings  = meta.MaxHandles + meta.MaxCacheLeases + meta.MaxLeases + meta.MaxSessions
	// memoryPerHolding leaves them about a quarter of the memory.
	memoryPerHolding = 1 << 10
	// A count waits for at least one change in recountParts of the limit, so it costs a few reads for each change.
	// While there are too many, one is also made every recountCheckpoints.
	recountParts       = 8
	recountCheckpoints = 32
)

// holdings belongs to the storing worker.
type holdings struct {
	// limit is 0 if there is none.
	limit int
	// counted is the last count, and slack how many more changes may come before the next.
	counted, slack int
}

func (h *holdings) areTooMany() bool { return h.counted > h.limit }

// follow is given each checkpoint that a whole store has taken.
func (h *holdings) follow(store variant.Store, number uint64, changes record.Batch) (err error) {
	if h.limit == 0 || h.limit >= mostHoldings {
		return nil
	}
	for change := range changes.All() {
		if strings.IndexByte(holdingTables, change.Key[0]) >= 0 {
			h.slack--
		}
	}
	if h.slack > 0 && (!h.areTooMany() || number%recountCheckpoints != 0) {
		return nil
	}
	h.counted = 0
	for i := 0; i < len(holdingTables) && err == nil; i++ {
		err = store.Scan([]byte{holdingTables[i]}, []byte{holdingTables[i] + 1}, func(_, _ []byte) bool {
			h.counted++
			return !h.areTooMany()
		})
	}
	h.slack = max(h.limit-h.counted, h.limit/recountParts)
	return err
}
