package checkpoint

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
)

// checkRules keeps a program from opening a store that may hold records of rules that it lacks.
// Rules never fall, so the newest certificate tells.
func checkRules(certificates map[uint64]*wire.Certificate) error {
	newest := newestOf(certificates)
	if newest == nil {
		return nil
	}
	return node.CheckRecords(wire.RulesOf(newest))
}

// applyToStore runs on the storing worker. A certificate is committed, so once one names
// some rules no earlier release can return, and the store may write their format.
func (mgr *Manager) applyToStore(c *wire.Certificate, changes record.Batch) error {
	if converter, ok := mgr.store.(variant.Converter); ok {
		if err := converter.Switched(wire.RulesOf(c)); err != nil {
			return err
		}
	}
	return mgr.store.Apply(c.Number, changes)
}
