package txn

import (
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/lsm/warm"
)

// Lookahead is how many guesses have their paths found at a time.
const Lookahead = 32

// Approach is called before each of a round's guesses is checked, with those that follow it. They were made on other processors, and
// the serial stage would wait for each of their cache lines in turn. So it asks for one more link of each chain of pointers as a guess comes nearer.
func (r *Round) Approach(coming []*Tx) {
	for distance, tx := range coming[:min(len(coming), len(approaches))] {
		approaches[len(approaches)-1-distance](r.history, tx)
	}
}

// ApproachFirst does for a round's first guesses what no earlier ones did.
func (r *Round) ApproachFirst(all []*Tx) {
	for stage, approach := range approaches {
		for _, tx := range all[:min(len(all), len(approaches)-stage)] {
			approach(r.history, tx)
		}
	}
}

var approaches = [...]func(*History, *Tx){(*History).warmGuess, (*History).warmLists, (*History).warmChanges, (*History).warmChains}

func (h *History) warmGuess(tx *Tx) { warm.Object(&tx.trace) }

func (h *History) warmLists(tx *Tx) {
	warm.List(tx.marks)
	warm.List(tx.passed)
	warm.List(tx.rises)
	warm.List(tx.arrived)
	warm.List(tx.recorded.encoded)
	warm.List(tx.recorded.lengths)
	warm.List(tx.assumed.unusual)
	warm.Text(tx.assumed.claimant.Name)
	warm.ListToWrite(tx.sealed)
	h.live.Warm(&tx.coming, live.SlotsStage)
}

func (h *History) warmChanges(tx *Tx) {
	for _, m := range tx.marks {
		warm.Line(h.recent.slot(uint64(m.hash)))
	}
	for _, condition := range tx.assumed.unusual {
		warm.Closure(condition)
	}
	for i := range tx.sealed {
		c := &tx.sealed[i]
		h.warmPlace(c.hash)
		warm.List(c.value)
		warm.List(c.old)
		warm.Text(c.key.Name())
		if c.shelf != nil {
			warm.ObjectToWrite(&c.shelf.tick)
		}
	}
	h.live.Warm(&tx.coming, live.OwnersStage)
}

func (h *History) warmChains(tx *Tx) {
	for i := len(tx.writes); i < len(tx.sealed); i++ {
		newest := h.bucketOf(tx.sealed[i].hash).newest.Load()
		if newest != nil {
			warm.Object(newest)
		}
	}
	h.live.Warm(&tx.coming, live.ListsStage)
}

// warmPlace asks for where a change of a key will be noted.
func (h *History) warmPlace(hash uint64) {
	warm.ObjectToWrite(h.bucketOf(hash))
	warm.ObjectToWrite(h.recent.slot(hash))
}

// ApproachDecisions calls decide for each of some timers, having asked for what ending a lock will need.
func (r *Round) ApproachDecisions(timers []variant.Timer, positions []int, decide func(position int)) {
	r.history.live.Approach(len(positions), func(i int, coming *live.Coming) {
		key := layout.Leases.Of(timers[positions[i]].ID)
		coming.Add(key, nil, nil)
		r.history.warmPlace(key.Hash())
	}, func(i int) { decide(positions[i]) })
}

// approachWrites applies the many writes of a transaction that was no guess.
func (r *Round) approachWrites(changes []change) {
	r.history.live.Approach(len(changes), func(i int, coming *live.Coming) {
		coming.Add(changes[i].key, nil, changes[i].value)
		r.history.warmPlace(changes[i].hash)
	}, func(i int) { r.applyWrite(&changes[i]) })
}
