package warden

import "ledgerline/internal/daemon/confine"

// An executor aims to stay within its executorMemory, but a collector
// overshoots. It is stopped only well beyond that, where it cannot be honest.
const (
	memoryFactor     = 3
	memorySlackBytes = 1 << 30
)

// widen is the one seam for test builds, whose executors must reach their orders.
var widen = func(*confine.Policy) error { return nil }

// policy lets an executor reach its folder and its cell's links. The ports for
// metrics and clients are not among them.
func (sv *supervisor) policy(cfg *config) (*confine.Policy, error) {
	p := &confine.Policy{Program: sv.program.path, Folder: string(sv.folder), Ports: cfg.linkPorts, HadOwnUser: sv.record.OwnUser}
	p.MemoryBytes = memoryFactor*cfg.executorMemory(machineBytes()) + memorySlackBytes
	return p, widen(p)
}
