package checkpoint

import (
	"crypto/sha256"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant"
)

// Start begins a machine on the store, if that is at the base checkpoint or a
// later one that the monitor's log still reaches. It reports whether it did; if
// so, started is called with the checkpoint that the machine starts from.
func (k *Keeper) Start(base uint64, started func(variant.Machine, *wire.Certificate)) bool {
	from := k.certificates[k.queued]
	if k.executing || !k.whole() || from == nil || k.shelved != k.queued ||
		from.Number < max(base, k.view.Trimmed) || from.Number > max(k.certified, k.view.Certified) {
		return false
	}
	k.executing = true
	k.machines++
	k.fetcher.abandon("")
	var machine variant.Machine
	k.onStore(func() (err error) {
		machine, err = k.store.Start(from.LeaseTime, k.env.Now())
		return err
	}, func() { started(machine, from) })
	return true
}

// Stopped says that the machine is gone, so changes must be fetched again.
func (k *Keeper) Stopped() { k.executing = false }

// Make merges the sorted changes of each round since the last checkpoint into
// the next, syncs it, and attests it. The chain is the head of the vote chain.
func (k *Keeper) Make(number uint64, rounds []record.Batch, chain []byte) {
	k.make(number, rounds, chain, k.machines)
}

// MakeAltered is Make for changes that are not quite the machine's own. The store takes them only once it has stopped.
func (k *Keeper) MakeAltered(number uint64, rounds []record.Batch, chain []byte) {
	k.make(number, rounds, chain, 0)
}

// HoldsCertified reports whether a checkpoint's changes and its certificate are both here. They may not match.
func (k *Keeper) HoldsCertified(number uint64) bool {
	return k.held[number] != nil && k.certificates[number] != nil
}

func (k *Keeper) make(number uint64, rounds []record.Batch, chain []byte, by machineNumber) {
	h := &held{onShelf: true, madeBy: by}
	k.shelving.Do(func() error {
		h.changes = record.Merge(rounds...)
		h.digest, h.size = sha256.Sum256(h.changes), len(h.changes)
		h.statement = node.State(k.env, wire.Statement_CHECKPOINT, number, wire.Number(uint64(h.size)), slices.Concat(chain, h.digest[:]))
		if err := k.shelf.putChanges(number, h.changes); err != nil {
			return err
		}
		return k.shelf.sync()
	}, func() {
		if number > k.shelved {
			k.held[number] = h
		}
		k.attest(h)
	})
}

func (k *Keeper) attest(h *held) {
	k.tellLeader(&wire.Message{Body: &wire.Message_Statement{Statement: h.statement}})
}

// Reattest repeats the last digests of audits, and of the checkpoints that this
// seat made, for a leader that may have missed them.
func (k *Keeper) Reattest() {
	for _, s := range k.audits {
		k.tellLeader(&wire.Message{Body: &wire.Message_Statement{Statement: s}})
	}
	for number := k.shelved; k.executing && (number == k.shelved || k.held[number] != nil); number++ {
		if h := k.held[number]; h != nil && h.statement != nil {
			k.attest(h)
		}
	}
}

// Backlog is the size of the changes that the machine has made and the store has yet to take.
// Others do not count, since the store will not take them until the machine has made them again.
func (k *Keeper) Backlog() (bytes int) {
	for number := k.applied + 1; k.held[number] != nil && k.held[number].madeBy == k.machines; number++ {
		bytes += k.held[number].size
	}
	return bytes
}
