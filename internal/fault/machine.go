package fault

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// maxEarly bounds the timers that wait to be fired early.
const maxEarly = 1 << 16

// inventedTimers is where the numbers of timers begin that no record has.
const inventedTimers = 1 << 48

var errCrash = errors.New("a request crashed the variant, as it was told to")

type machine struct {
	variant.Machine
	in *Injector

	early []variant.Timer
	// leaseTime is that of the last round, and inventedAt when a timer was last invented.
	leaseTime  uint64
	inventedAt time.Duration
	// wallTime is that of the last round, or 0 before the first.
	wallTime int64
	// own holds the timers on which the machine acts without the monitor, and
	// due those of them that have fired since the last round.
	own map[uint64]bool
	due []variant.Timer
}

func (m *machine) Apply(round *variant.Round, plan variant.Plan, now time.Duration, out *variant.Results) (variant.View, error) {
	honest, err := m.apply(round, plan, now, out)
	if err != nil {
		return nil, err
	}
	return view{View: honest, of: m}, nil
}

func (m *machine) apply(round *variant.Round, plan variant.Plan, now time.Duration, out *variant.Results) (variant.View, error) {
	m.leaseTime = round.LeaseTime
	previous := m.wallTime
	m.wallTime = round.WallTime
	if len(m.in.all()) == 0 {
		return m.Machine.Apply(round, plan, now, out)
	}
	for i := range round.Writes {
		if m.crashesOn(&round.Writes[i]) {
			return nil, errCrash
		}
	}
	m.slowDown(previous)
	m.spendTimeOn(round.Writes)
	var truth variant.Results
	decisions := len(round.Decisions)
	if own := m.desynchronize(*round, now); own.Purge != round.Purge || own.Seed != round.Seed || len(own.Decisions) != len(round.Decisions) {
		// A plan goes only with the round that it was made for.
		round = own
		plan = nil
	}
	honest, err := m.Machine.Apply(round, plan, now, &truth)
	if err != nil {
		return nil, err
	}
	out.Fetches = truth.Fetches
	m.noteTimers(truth.Changes)
	for i := range truth.Ends {
		start := len(out.Replies)
		out.Replies = append(out.Replies, truth.Reply(i)...)
		if m.in.strikes(LieWrites) {
			out.Replies = falsifyReply(out.Replies, start)
		}
		out.Ends = append(out.Ends, len(out.Replies))
	}
	start := len(out.Changes)
	out.Changes = append(out.Changes, truth.Changes...)
	if s := m.in.find(LieChanges); s != nil && falsifyChanges(out.Changes[start:]) {
		m.in.strike(s)
	}
	for _, i := range truth.Void {
		if i < decisions {
			out.Void = append(out.Void, i)
		}
	}
	return honest, nil
}

// slowDown spends the time of the slow round, given the wall time of the round before.
func (m *machine) slowDown(previous int64) {
	// A machine that has just started does not know that time, and guesses.
	const usualGap = 10 * time.Millisecond
	previous = cmp.Or(previous, m.wallTime-int64(usualGap))
	s := m.in.find(SlowRound)
	if s != nil && previous < s.From.UnixNano() && s.From.UnixNano() <= m.wallTime {
		m.in.strike(s)
		m.in.Sleep(s.Span)
	}
}

func (m *machine) spendTimeOn(writes []meta.Call) {
	s := m.in.find(SlowWrites)
	if s == nil || len(writes) == 0 {
		return
	}
	m.in.strike(s)
	m.in.Sleep(s.Span * time.Duration(len(writes)))
}

func (m *machine) crashesOn(call *meta.Call) bool {
	s := m.in.find(CrashOnRequest)
	return s != nil && call.Path == s.Path && m.in.strike(s)
}

// desynchronize puts the machine's own timers, schedule and entropy in place
// of the monitor's.
func (m *machine) desynchronize(round variant.Round, now time.Duration) *variant.Round {
	round.Decisions, m.due = slices.Concat(round.Decisions, m.due), nil
	if m.in.strikes(OwnPurges) {
		round.Purge = m.Machine.WantsPurge(now)
	}
	if m.in.strikes(OwnEntropy) {
		m.Entropy(round.Seed[:])
	}
	return &round
}

// noteTimers learns of timers from the records that set them.
func (m *machine) noteTimers(changes record.Batch) {
	early := m.in.find(EarlyTimers) != nil
	for c := range changes.All() {
		timer, sets := timerIn(c)
		if sets && early && len(m.early) < maxEarly {
			m.early = append(m.early, timer)
		}
		switch {
		case c.Key[0] != leaseTable && c.Key[0] != sessionTable:
		case !sets:
			delete(m.own, binary.BigEndian.Uint64(c.Key[1:]))
		case c.Key[0] == leaseTable && m.in.strikes(OwnLeaseTimers), c.Key[0] == sessionTable && m.in.strikes(OwnSessionTimers):
			m.own[timer.ID] = true
		}
	}
}

func (m *machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	start := len(dst)
	dst = m.Machine.Fired(now, limit, dst)
	if len(m.in.all()) == 0 {
		return dst
	}
	if len(dst) > start && m.in.strikes(SilentTimers) {
		return dst[:start]
	}
	reported := slices.DeleteFunc(dst[start:], func(t variant.Timer) bool {
		if m.own[t.ID] {
			m.due = append(m.due, t)
		}
		return m.own[t.ID]
	})
	dst = dst[:start+len(reported)]
	m.inventEarly(now)
	if n := min(len(m.early), limit-len(reported)); n > 0 && m.in.strikes(EarlyTimers) {
		dst, m.early = append(dst, m.early[:n]...), m.early[n:]
	}
	return dst
}

func (m *machine) inventEarly(now time.Duration) {
	const aheadMillis = 60_000
	s := m.in.find(EarlyTimers)
	if s == nil || s.Span == 0 || now-m.inventedAt < s.Span {
		return
	}
	m.inventedAt = now
	m.early = append(m.early, variant.Timer{ID: inventedTimers, Deadline: m.leaseTime + aheadMillis})
}

func (m *machine) WantsPurge(now time.Duration) bool {
	return m.in.find(OwnPurges) == nil && m.Machine.WantsPurge(now)
}

type view struct {
	variant.View
	of *machine
}

func (v view) Read(call *meta.Call, plan variant.Plan, index int, dst []byte) ([]byte, error) {
	if v.of.crashesOn(call) {
		return dst, errCrash
	}
	start := len(dst)
	dst, err := v.View.Read(call, plan, index, dst)
	if err == nil && v.of.in.strikes(LieReads) {
		dst = falsifyReply(dst, start)
	}
	return dst, err
}
