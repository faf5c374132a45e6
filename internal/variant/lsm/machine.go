package lsm

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/lsm/rules"
	"ledgerline/internal/variant/lsm/store"
	"ledgerline/internal/variant/lsm/txn"
)

// machine implements variant.Machine. Planning uses only the first three fields, and the rest belong to the serial stage.
type machine struct {
	history  *txn.History
	forecast forecast
	crew     *crew

	// spare runs whatever has no guess.
	spare     guess
	entropy   *rand.ChaCha8
	leaseTime uint64
	// appliedAt and purgedAt are by the executor's clock.
	appliedAt, purgedAt time.Duration
	wantsPurge          bool
	// purgeIsBehind says that the last purge may have left lapsed trash.
	purgeIsBehind bool
}

func start(s *store.Store, options variant.Options, leaseTime uint64, now time.Duration) (variant.Machine, error) {
	history, err := txn.NewHistory(s, options.MemoryBytes)
	if err != nil {
		return nil, err
	}
	history.Live().Wheel.Restart(leaseTime)
	var seed [32]byte
	cryptorand.Read(seed[:])
	m := &machine{history: history, crew: &crew{source: s.Source()}, entropy: rand.NewChaCha8(seed), leaseTime: leaseTime, appliedAt: now, purgedAt: now}
	return m, nil
}

func (m *machine) Apply(round *variant.Round, handed variant.Plan, now time.Duration, out *variant.Results) (variant.View, error) {
	p, planned := handed.(*plan)
	if !planned {
		p = &plan{pin: m.history.Pin()}
		defer p.Release()
	}
	stage := serialStage{
		Round: m.history.Begin(round, p.pin),
		round: round, plan: p, spare: &m.spare, live: m.history.Live(), out: out,
	}
	err := stage.run()
	snapshot := stage.End(&out.Changes)
	out.Fetches = stage.Fetches
	if err != nil {
		return nil, err
	}
	m.leaseTime = round.LeaseTime
	m.appliedAt = now
	if round.Purge {
		m.purgedAt = now
		m.wantsPurge = false
		m.purgeIsBehind = stage.purgeIsBehind
	}
	return &view{history: m.history, at: snapshot, clock: rules.ClockOf(round)}, nil
}

func (m *machine) Stored(round uint64) { m.history.Stored(round) }

func (m *machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	const horizon = time.Second
	elapsed := min(max(now-m.appliedAt, 0), horizon)
	return m.history.Live().Wheel.Fire(m.leaseTime+uint64(elapsed.Milliseconds()), now, limit, dst)
}

func (m *machine) WantsPurge(now time.Duration) bool {
	m.wantsPurge = m.wantsPurge || now-m.purgedAt >= m.purgeInterval()
	return m.wantsPurge
}

// purgeInterval lies within the bounds of §13.
func (m *machine) purgeInterval() time.Duration {
	const manyRetryUnits = 50_000
	switch tables := m.history.Live(); {
	case tables.HasBacklog() || m.purgeIsBehind:
		return 10 * time.Millisecond
	case tables.Total(live.RetryUnits) > manyRetryUnits:
		return 35 * time.Millisecond
	}
	return 500 * time.Millisecond
}

func (m *machine) Entropy(p []byte) { _, _ = m.entropy.Read(p) }

func (m *machine) Stop() {
	m.crew.dismiss()
	m.history.Close()
}
