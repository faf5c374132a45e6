package lsm

import (
	"slices"
	"sync"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/lsm"
	"ledgerline/internal/variant/lsm/rules"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/internal/variant/lsm/warm"
	"ledgerline/meta"
)

// guess is a call's transaction, and the outcome of its last run.
type guess struct {
	tx txn.Tx
	rules.Outcome
}

var guesses = sync.Pool{New: func() any { return new(guess) }}

func newGuess() *guess { return guesses.Get().(*guess) }

func (g *guess) release() {
	g.tx.Reset()
	guesses.Put(g)
}

// block is guesses that lie together. Each is reset when it is next used, since that has to load it anyway.
type block struct {
	guesses [txn.Lookahead]guess
	paths   txn.Paths
}

// Writes and reads need different buffers, and so do not share blocks.
var (
	writeBlocks = sync.Pool{New: func() any { return new(block) }}
	readBlocks  = sync.Pool{New: func() any { return new(block) }}
)

func (g *guess) write(round *variant.Round, base uint64, position int) (err error) {
	g.Outcome, err = rules.Write(&g.tx, round, base, position, g.Reply)
	return err
}

func (g *guess) read(clock rules.Clock, call *meta.Call) (err error) {
	g.Outcome, err = rules.Read(&g.tx, clock, call, g.Reply)
	return err
}

// plan is a guess for each call of a round or bundle. Its pin keeps all that is needed to check them, however old they grow.
type plan struct {
	pin     txn.Pin
	guesses []*guess
	// The guesses lie in blocks, which go back to pool.
	blocks []*block
	pool   *sync.Pool

	// base is the one that the writes were numbered from.
	base uint64
	// sealed has the writes' transactions.
	sealed []*txn.Tx
	// replies is a copy of the writes' replies, back to back, which the serial stage reads far faster. Reply i lies between bounds i and i+1.
	replies []byte
	bounds  []int
	// isBegun says that the guesses have been reset, and so have nothing of an earlier plan.
	isBegun bool
	// purge is the rehearsal of the round's purge, or nil.
	purge *guess
}

func (m *machine) newPlan(calls int, pool *sync.Pool) *plan {
	p := &plan{pin: m.history.Pin(), guesses: make([]*guess, 0, calls), pool: pool}
	for len(p.guesses) < calls {
		b := pool.Get().(*block)
		p.blocks = append(p.blocks, b)
		for i := range min(len(b.guesses), calls-len(p.guesses)) {
			p.guesses = append(p.guesses, &b.guesses[i])
		}
	}
	return p
}

func (p *plan) guessFor(index int) *guess {
	if index >= len(p.guesses) {
		return nil
	}
	return p.guesses[index]
}

func (p *plan) gatherReplies() {
	p.bounds = make([]int, len(p.guesses)+1)
	for i, g := range p.guesses {
		p.bounds[i+1] = p.bounds[i] + len(g.Reply)
	}
	p.replies = make([]byte, 0, p.bounds[len(p.guesses)])
	for _, g := range p.guesses {
		p.replies = append(p.replies, g.Reply...)
	}
}

func (p *plan) seal() {
	p.sealed = make([]*txn.Tx, len(p.guesses))
	for i, g := range p.guesses {
		p.sealed[i] = &g.tx
	}
	txn.Seal(p.sealed...)
}

func (p *plan) reply(index int) []byte { return p.replies[p.bounds[index]:p.bounds[index+1]] }

func (p *plan) Release() {
	for _, g := range p.guesses {
		g.tx.Release()
	}
	for _, b := range p.blocks {
		p.pool.Put(b)
	}
	if p.purge != nil {
		p.purge.release()
	}
	p.pin.Release()
}

func (m *machine) Prepare(round *variant.Round) (variant.Plan, error) {
	guessed := m.forecast.expect(round)
	m.history.AwaitTidier()
	p := m.newPlan(len(round.Writes), &writeBlocks)
	err := m.guessWrites(p, round)
	p.isBegun = true
	if err == nil {
		err = m.guessStrays(p, round)
	}
	close(guessed)
	// An earlier round may have come to be known meanwhile. Guessing again is cheap now, and is not the serial stage's time.
	if err == nil && p.base != m.forecast.base(round.Number, m.history) {
		err = m.guessWrites(p, round)
	}
	if err == nil && round.Purge {
		unapplied := p.base - min(p.base, m.history.Latest().Base)
		p.purge = newGuess()
		p.purge.tx.Guess(p.pin, nil)
		err = rules.RehearsePurge(&p.purge.tx, rules.ClockOf(round), unapplied)
	}
	p.gatherReplies()
	p.seal()
	return p, err
}

func (m *machine) guessWrites(p *plan, round *variant.Round) error {
	p.base = m.forecast.base(round.Number, m.history)
	return m.crew.each(len(p.guesses), func(i int, source lsm.Source) error {
		p.approach(round.Writes, i)
		return p.guessWrite(round, i, source)
	})
}

// approach is called before each guess, in order. It finds the paths of many at once, and asks for the memory of the next two, which comes while this one runs.
func (p *plan) approach(calls []meta.Call, index int) {
	const usualReplyBytes = 96
	b := p.blocks[index/txn.Lookahead]
	if index%txn.Lookahead == 0 {
		warm.ListToWrite(b.guesses[:2])
		rules.Approach(p.pin, calls[index:], &b.paths)
	}
	// Any later guesses belong to another goroutine.
	coming := p.guesses[index+1 : min(len(calls), index-index%callsInShift+callsInShift)]
	if len(coming) > 0 {
		coming[0].tx.WarmBuffers()
		warm.RoomToWrite(coming[0].Reply, usualReplyBytes)
		warm.Object(&calls[index+1])
	}
	if len(coming) > 1 {
		warm.ObjectToWrite(coming[1])
	}
	tx := &p.guesses[index].tx
	if !p.isBegun {
		tx.Reset()
	}
	tx.Follow(&b.paths, index%txn.Lookahead)
}

func (p *plan) guessWrite(round *variant.Round, position int, source lsm.Source) error {
	g := p.guesses[position]
	g.tx.GuessWrite(p.pin, source)
	return g.write(round, p.base, position)
}

// guessStrays runs again the guesses that missed a directory, once the moves before them have been foretold.
// A stray may itself move a directory that another needs, so there can be several passes.
func (m *machine) guessStrays(p *plan, round *variant.Round) error {
	const maxPasses = 6
	var strays []int
	for i, g := range p.guesses {
		if g.tx.HasStrayed() {
			strays = append(strays, i)
		}
	}
	if len(strays) == 0 {
		return nil
	}
	m.forecast.awaitEarlier(round.Number)
	for range maxPasses {
		err := m.crew.each(len(strays), func(i int, source lsm.Source) error { return p.guessWrite(round, strays[i], source) })
		anyMoves := slices.ContainsFunc(strays, func(i int) bool { return p.guesses[i].tx.HasForetold() })
		if err != nil || !anyMoves {
			return err
		}
		strays = slices.DeleteFunc(strays, func(i int) bool { return !p.guesses[i].tx.HasStrayed() })
	}
	return nil
}

func (m *machine) PrepareReads(calls []meta.Call) (variant.Plan, error) {
	p := m.newPlan(len(calls), &readBlocks)
	return p, m.crew.each(len(calls), func(i int, source lsm.Source) error {
		p.approach(calls, i)
		g := p.guesses[i]
		g.tx.Guess(p.pin, source)
		// The view's times and rules are not known yet, and a read that looks at them is run again.
		return g.read(rules.Clock{Rules: meta.NewestRules}, &calls[i])
	})
}
