package checkpoint

import (
	"crypto/sha256"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
)

// Start begins a machine on the store, if that is at the base checkpoint or a
// later one that the monitor's log still reaches. It reports whether it did; if
// so, started is called with the checkpoint that the machine starts from.
func (mgr *Manager) Start(base uint64, started func(variant.Machine, *wire.Certificate)) bool {
	from := mgr.certificates[mgr.queued]
	if mgr.executing || !mgr.whole() || from == nil || mgr.logged != mgr.queued ||
		from.Number < max(base, mgr.view.Trimmed) || from.Number > max(mgr.certified, mgr.view.Certified) {
		return false
	}
	mgr.executing = true
	mgr.machines++
	mgr.server.starts.Add(1)
	mgr.fetcher.abandon("")
	var machine variant.Machine
	mgr.onStore(func() (err error) {
		machine, err = mgr.store.Start(from.LeaseTime, mgr.env.Now())
		return err
	}, func() { started(machine, from) })
	return true
}

// Stopped says that the machine is gone, so changes must be fetched again.
func (mgr *Manager) Stopped() { mgr.executing = false }

// Make merges the sorted changes of each round since the last checkpoint into
// the next, syncs it, and attests it. The chain is the head of the vote chain.
func (mgr *Manager) Make(number uint64, rounds []record.Batch, chain []byte) {
	mgr.make(number, rounds, chain, mgr.machines)
}

// MakeAltered is Make for changes that are not quite the machine's own. The store takes them only once it has stopped.
func (mgr *Manager) MakeAltered(number uint64, rounds []record.Batch, chain []byte) {
	mgr.make(number, rounds, chain, 0)
}

// HoldsCertified reports whether a checkpoint's changes and its certificate are both here. They may not match.
func (mgr *Manager) HoldsCertified(number uint64) bool {
	return mgr.held[number] != nil && mgr.certificates[number] != nil
}

func (mgr *Manager) make(number uint64, rounds []record.Batch, chain []byte, by machineNumber) {
	h := &held{inLog: true, madeBy: by}
	mgr.writeLog(func() error {
		h.changes = record.Merge(rounds...)
		h.digest, h.size = sha256.Sum256(h.changes), len(h.changes)
		h.statement = node.State(mgr.env, wire.Statement_CHECKPOINT, number, wire.Number(uint64(h.size)), slices.Concat(chain, h.digest[:]))
		return mgr.checkpointLog.putChanges(number, h.changes)
	}, func() {
		if number > mgr.logged {
			mgr.held[number] = h
		}
		mgr.attest(h)
	})
	mgr.startSync()
}

func (mgr *Manager) attest(h *held) {
	mgr.tellLeader(&wire.Message{Body: &wire.Message_Statement{Statement: h.statement}})
}

// Reattest repeats the last digests of audits, and of the checkpoints that this
// seat made, for a leader that may have missed them.
func (mgr *Manager) Reattest() {
	for _, s := range mgr.audits {
		mgr.tellLeader(&wire.Message{Body: &wire.Message_Statement{Statement: s}})
	}
	for number := mgr.logged; mgr.executing && (number == mgr.logged || mgr.held[number] != nil); number++ {
		if h := mgr.held[number]; h != nil && h.statement != nil {
			mgr.attest(h)
		}
	}
}

// Backlog is the size of the changes that the machine has made and the store has yet to take.
// Others do not count, since the store will not take them until the machine has made them again.
func (mgr *Manager) Backlog() (bytes int) {
	for number := mgr.applied + 1; mgr.held[number] != nil && mgr.held[number].madeBy == mgr.machines; number++ {
		bytes += mgr.held[number].size
	}
	return bytes
}
