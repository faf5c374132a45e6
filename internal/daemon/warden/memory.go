package warden

import (
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"ledgerline/internal/core/node"
)

// The bounds of the memory that an executor gets unasked. The greater is over five times what the
// indexes of 2 billion files take (journal/sizing-memory.md).
const leastMemoryBytes, mostMemoryBytes = 256 << 20, 32 << 30

// machineBytes is the memory that the warden's processes and their page cache may use, or 0 if that is unknown.
var machineBytes = sync.OnceValue(func() int64 {
	total, _ := memlimit.FromSystem()
	limit, err := memlimit.FromCgroup()
	if err == nil {
		total = min(total, limit)
	}
	return int64(total)
})

// executorMemory is what each executor of the cell may use on a machine with so much memory. Unless the cell
// sets it, the executors of all cells divide half. The rest is for the page cache and the other nodes.
func (cfg *config) executorMemory(machineBytes int64) int64 {
	if cfg.cell.ExecutorMemory > 0 {
		return int64(cfg.cell.ExecutorMemory)
	}
	var executors int64
	for _, cell := range cfg.layout.Cells {
		for _, n := range cell.Nodes {
			if n.Kind == node.Executor && n.Machine == cfg.machine.Name {
				executors++
			}
		}
	}
	return min(max(machineBytes/2/max(executors, 1), leastMemoryBytes), mostMemoryBytes)
}
