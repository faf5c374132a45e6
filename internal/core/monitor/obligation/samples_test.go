package obligation

import (
	"crypto/sha256"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// In each case a1 and c1 report every timer, and b1's mark keeps up with theirs.
func TestAMarkIsBelievedOnlyAsFarAsTheSamplesBearItOut(t *testing.T) {
	const a1, b1, c1 = 0, 1, 2
	var b *Book
	leaseTime := func() uint64 { return 100 * b.state.Round }
	timer := func() []uint64 { return []uint64{7, leaseTime()} }
	// pass lets a round and 100 ms go by. The holders in void list its timer as void.
	pass := func(void ...int) {
		for place, seat := range b.state.Seats[:wire.SeatCount] {
			vote := &wire.Vote{Statement: &wire.Statement{Number: b.state.Round, Digests: make([]byte, sha256.Size)}}
			for _, by := range void {
				if by == place {
					vote.Void = timer()
				}
			}
			b.Voted(seat, b.state.Round)
			b.HolderVoted(place, vote)
			b.Reported(seat, &wire.Reports{ReportedThrough: b.state.Round})
			b.HolderReported(place, nil, leaseTime())
		}
		for range node.Tenth {
			b.Tick()
		}
		b.state.Round++
	}
	decide := func() {
		b.Decided(b.state.Round, timer(), func(_, _ uint64) [wire.SeatCount]bool { return [...]bool{true, false, true} }, func() uint64 { return 0 })
	}
	times := func(n int, step func()) func() {
		return func() {
			for range n {
				step()
			}
		}
	}
	wait := times(20, func() { pass() })
	hide := func() { decide(); pass() }
	report := func() { decide(); b.HolderReported(b1, timer(), leaseTime()); pass() }
	breakLink := func() { b.Link("b1") }
	for name, c := range map[string]struct {
		steps []func()
		owes  bool
	}{
		"it hides one":                   {[]func(){hide, wait}, true},
		"it hides more than are kept":    {[]func(){times(2*maxSamples, hide)}, true},
		"it alone calls one void":        {[]func(){decide, func() { pass(b1) }, wait}, true},
		"it breaks its link, hiding all": {[]func(){times(20, func() { breakLink(); b.recent = crowd; hide() })}, true},
		"it reports one":                 {[]func(){report, wait}, false},
		"it reports a later one":         {[]func(){hide, wait, report, wait}, false},
		"a liar denies that one is void": {[]func(){decide, func() { pass(a1, b1) }, wait}, false},
		"the other holder denies it":     {[]func(){decide, func() { pass(b1, c1) }, wait}, false},
		"its link lost one":              {[]func(){hide, breakLink, wait}, true},
		"it sends that one again":        {[]func(){func() { lost := timer(); hide(); breakLink(); wait(); b.HolderReported(b1, lost, leaseTime()) }}, false},
		"its link lost one of a crowd":   {[]func(){func() { b.recent = crowd }, hide, breakLink, wait}, false},
		"the tally dropped one":          {[]func(){func() { b.Dropped(b.state.Seats[b1]) }, hide, wait}, false},
		"the tally forgot one":           {[]func(){func() { b.Reseat() }, hide, wait}, false},
		"it has not polled since":        {[]func(){hide, func() { pass() }}, false},
		"its machine began later":        {[]func(){func() { b.accountOf(b.state.Seats[b1]).firstVote = b.state.Round + 1 }, hide, wait}, false},
	} {
		b, _ = newBook()
		wait()
		for _, step := range c.steps {
			step()
		}
		omission := owed(b.Reports(b.state.Seats[b1]))
		if (omission != nothing) != c.owes {
			t.Errorf("%s: b1 owes %s", name, omission)
		}
		expect(t, name+", a1", owed(b.Reports(b.state.Seats[a1])), nothing)
	}
}
