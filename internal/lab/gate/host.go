package gate

import (
	"crypto/rand"
	"fmt"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/meta"
)

// position is how far a store has come. It is kept beside the store, so that a fill can be used again.
type position struct {
	Round      uint64
	Checkpoint uint64
	LeaseTime  uint64
}

// host drives a variant as an executor would, but with no links, journal or votes.
// Its own methods run rounds one at a time, and a service runs them in a pipeline.
type host struct {
	position
	open    variant.Open
	options variant.Options
	reader  *pagecache.Reader
	store   variant.Store
	machine variant.Machine
	began   time.Time
	// uncut holds the changes of the rounds since the last checkpoint.
	uncut []record.Batch
}

func newHost(open variant.Open, dir string, memoryBytes int64) *host {
	reader := pagecache.New(dir)
	options := variant.Options{Dir: dir, MemoryBytes: memoryBytes, Reader: reader, Writer: background.Alone()}
	return &host{open: open, options: options, reader: reader, began: time.Now()}
}

// check ends the run. An executor would end too.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func (h *host) now() time.Duration { return time.Since(h.began) }

func (h *host) openStore() {
	h.store = must(h.open(h.options))
	if converter, converts := h.store.(variant.Converter); converts {
		check(converter.Switched(meta.NewestRules))
	}
}

func (h *host) start() { h.machine = must(h.store.Start(h.LeaseTime, h.now())) }

func (h *host) close() {
	h.flush()
	h.machine.Stop()
	check(h.store.Close())
}

// standBy leaves a store that is open, but has no machine and nothing in the page cache.
func (h *host) standBy() {
	h.close()
	h.openStore()
	dropFromPageCache(h.options.Dir)
}

func (h *host) flush() {
	h.cut()
	check(h.store.Flush())
}

func (h *host) cut() {
	if len(h.uncut) == 0 {
		return
	}
	h.storeCheckpoint(h.uncut)
	h.uncut = nil
	h.machine.Stored(h.Round)
}

func (h *host) storeCheckpoint(rounds []record.Batch) {
	for i, changes := range rounds {
		rounds[i] = changes.Sorted()
	}
	h.Checkpoint++
	check(h.store.Apply(h.Checkpoint, record.Merge(rounds...)))
}

func (h *host) nextRound() *variant.Round {
	h.Round++
	round := &variant.Round{Number: h.Round, Rules: meta.NewestRules, WallTime: time.Now().UnixNano(), LeaseTime: h.LeaseTime}
	rand.Read(round.Seed[:])
	return round
}

func release(plan variant.Plan) {
	if plan != nil {
		plan.Release()
	}
}

// execute runs one round, of writes or of reads, and returns their replies as they were encoded.
func (h *host) execute(calls []meta.Call, purge bool) [][]byte {
	round := h.nextRound()
	round.Purge = purge
	reads := len(calls) > 0 && calls[0].Op.IsRead()
	if !reads {
		round.Writes = calls
	}
	plan := must(h.machine.Prepare(round))
	var results variant.Results
	view := must(h.machine.Apply(round, plan, h.now(), &results))
	defer view.Release()
	release(plan)
	h.uncut = append(h.uncut, results.Changes)
	replies := make([][]byte, len(calls))
	if !reads {
		for i := range calls {
			replies[i] = results.Reply(i)
		}
		return replies
	}
	plan = must(h.machine.PrepareReads(calls))
	defer release(plan)
	for i := range calls {
		replies[i] = must(view.Read(&calls[i], plan, i, nil))
	}
	return replies
}

const (
	// roundCalls is about what a round holds at the rated load.
	roundCalls = 128
	// checkpointRounds of those take about as long as a cell leaves between checkpoints.
	checkpointRounds = 250
)

// expect runs calls that must all have one answer, and returns the last reply.
func (h *host) expect(code meta.Code, calls ...meta.Call) (last meta.Reply) {
	for len(calls) > 0 {
		round := calls[:min(len(calls), roundCalls)]
		calls = calls[len(round):]
		replies := h.execute(round, false)
		for i, reply := range replies {
			if meta.Code(reply[0]) != code {
				panic(fmt.Sprintf("%v %.200s: %v, want %v", round[i].Op, round[i].Path, meta.Code(reply[0]), code))
			}
		}
		if len(calls) == 0 {
			check(last.Decode(string(replies[len(replies)-1])))
		}
		if len(h.uncut) >= checkpointRounds {
			h.cut()
		}
	}
	return last
}
