package fault

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// maxEarly bounds the timers that wait to be fired early.
const maxEarly = 1 << 16

var errCrash = errors.New("a request crashed the variant, as it was told to")

type machine struct {
	variant.Machine
	in *Injector

	early []variant.Timer
	// own holds the timers on which the machine acts without the monitor, and
	// due those of them that have fired since the last round.
	own map[uint64]bool
	due []variant.Timer
}

func (m *machine) Apply(round *variant.Round, out *variant.Results) error {
	if len(m.in.all()) == 0 {
		return m.Machine.Apply(round, out)
	}
	for i := range round.Writes {
		if m.crashesOn(&round.Writes[i]) {
			return errCrash
		}
	}
	var truth variant.Results
	if err := m.Machine.Apply(m.desynchronize(*round), &truth); err != nil {
		return err
	}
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
		if i < len(round.Decisions) {
			out.Void = append(out.Void, i)
		}
	}
	return nil
}

func (m *machine) crashesOn(call *meta.Call) bool {
	s := m.in.find(CrashOnRequest)
	return s != nil && call.Path == s.Path && m.in.strike(s)
}

// desynchronize puts the machine's own timers, schedule and entropy in place
// of the monitor's.
func (m *machine) desynchronize(round variant.Round) *variant.Round {
	round.Decisions, m.due = slices.Concat(round.Decisions, m.due), nil
	if m.in.strikes(OwnPurges) {
		round.Purge = m.Machine.WantsPurge(round.Now)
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
	if n := min(len(m.early), limit-len(reported)); n > 0 && m.in.strikes(EarlyTimers) {
		dst, m.early = append(dst, m.early[:n]...), m.early[n:]
	}
	return dst
}

func (m *machine) WantsPurge(now time.Duration) bool {
	return m.in.find(OwnPurges) == nil && m.Machine.WantsPurge(now)
}

func (m *machine) Read(call *meta.Call, dst []byte) ([]byte, error) {
	if m.crashesOn(call) {
		return dst, errCrash
	}
	start := len(dst)
	dst, err := m.Machine.Read(call, dst)
	if err == nil && m.in.strikes(LieReads) {
		dst = falsifyReply(dst, start)
	}
	return dst, err
}
