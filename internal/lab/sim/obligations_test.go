package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

// omissionLimit is how long an omission may stand before the judge acts on it.
const omissionLimit = 500 * time.Millisecond

// ledger follows one executor's omissions in the gateways' receipts.
type ledger struct {
	*world
	watched *site
	// open has each gateway's omissions that are not made good yet, oldest first.
	open map[*site][]openOmission
	// firstAt is when any receipt first named it, and longest is the most that an omission then stood.
	firstAt, longest time.Duration
	// resent counts its messages of replies to the leader, and spared the reads that it was not sent.
	resent, spared int
	// tamper, if set, changes its replies.
	tamper func(*wire.Replies)
}

type openOmission struct {
	due   uint64
	since time.Duration
}

func (c cast) keepLedger(watched *site) *ledger {
	l := &ledger{world: c.world, watched: watched, open: map[*site][]openOmission{}}
	c.intercept = l.see
	return l
}

func (l *ledger) see(from *process, m *wire.Message) *wire.Message {
	if receipt := m.GetSubmission().GetReceipt(); receipt != nil {
		l.read(from.site, receipt)
	}
	if m.GetSpared().GetExecutor() == l.watched.ID {
		l.spared += len(m.GetSpared().Bundles)
	}
	if m.GetRelay().GetExecutor() == l.watched.ID {
		l.resent++
	}
	if m.GetReplies() != nil && from.site == l.watched && l.tamper != nil {
		m = proto.CloneOf(m)
		l.tamper(m.GetReplies())
	}
	return m
}

func (l *ledger) read(gateway *site, receipt *wire.Receipt) {
	i := slices.IndexFunc(receipt.Omissions, func(d *wire.Omission) bool { return d.Executor == l.watched.ID })
	if i < 0 {
		delete(l.open, gateway)
		return
	}
	if l.firstAt == 0 {
		l.firstAt = l.now
	}
	omission := receipt.Omissions[i]
	undelivered := slices.DeleteFunc(l.open[gateway], func(d openOmission) bool { return d.due <= omission.Delivered })
	l.open[gateway] = append(undelivered, openOmission{due: omission.Due, since: l.now})
	l.longest = max(l.longest, l.now-l.open[gateway][0].since)
}

func (c cast) expectDeliveredInTime(l *ledger) {
	c.runUntil(c.now + 2*time.Second)
	if l.longest >= omissionLimit {
		c.violate(Fair, "honest %v owed a reply for %v", l.watched, l.longest)
	}
}

func TestALiarsRepliesShowAsAnOmissionAndCostItsSeat(t *testing.T) {
	t.Parallel()
	const lasts = 6 * time.Second
	withhold := fault.Setting{Kind: fault.WithholdReplies}
	for name, evasion := range map[string]struct {
		faults []fault.Setting
		tamper func(*wire.Replies)
	}{
		"it withholds them":      {faults: []fault.Setting{withhold}},
		"and breaks its links":   {faults: []fault.Setting{withhold, {Kind: fault.BreakLinks, Span: 300 * time.Millisecond}}},
		"it answers only relays": {faults: []fault.Setting{{Kind: fault.AnswerChecked}}},
		"it waits to be asked":   {faults: []fault.Setting{{Kind: fault.AnswerWhenAsked}}},
		"and feigns cut links":   {faults: []fault.Setting{{Kind: fault.AnswerWhenAsked}, {Kind: fault.BreakLinks, Span: time.Second}}},
		"it does not sign them":  {tamper: func(r *wire.Replies) { r.Statement = nil }},
		"it lies, unsigned":      {tamper: func(r *wire.Replies) { r.Replies[0].Replies = []byte("a lie") }},
		"it names another round": {tamper: func(r *wire.Replies) { r.Replies[0].Round++ }},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				liar := c.seats[0]
				liar.lied = true
				l := c.keepLedger(liar)
				l.tamper = evasion.tamper
				began := c.now
				for _, setting := range evasion.faults {
					c.set(setting, lasts, liar)
				}
				c.expectThreeVotes(liar)
				l.tamper = nil
				if l.firstAt == 0 || l.firstAt-began > omissionLimit {
					c.violate(Restored, "%v lied from %v, and was first overdue at %v", liar, began, l.firstAt)
				}
			})
		})
	}
}

// The oracle also fails these runs if anybody is ejected.
func TestAnHonestSeatMakesUpForItsLinksInTime(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(c cast, seat *site){
		"its replies are held up again and again": func(c cast, seat *site) {
			for range 8 {
				c.sever(harmlessPause, []*site{seat}, c.sitesOf(node.Gateway))
				c.runUntil(c.now + 2*harmlessPause)
			}
		},
		"they are lost again and again": func(c cast, seat *site) {
			for range 8 {
				c.sever(200*time.Millisecond, []*site{seat}, c.sitesOf(node.Gateway))
				c.runUntil(c.now + 150*time.Millisecond)
				for _, peer := range append(c.sitesOf(node.Gateway), c.leader) {
					peer.running.after(0, peer.running.ends[seat.index].close)
				}
				c.runUntil(c.now + 600*time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				l := c.keepLedger(c.seats[0])
				harm(c, c.seats[0])
				c.expectDeliveredInTime(l)
				if l.resent == 0 {
					c.violate(Fair, "no reply of %v came through the leader, so nothing was tested", l.watched)
				}
			})
		})
	}
}

// The storms excuse any cut over 300 ms. The oracle fails this run if anybody is ejected.
func TestASeatWhoseRepliesAreHeldUpForUnderTwoSecondsStays(t *testing.T) {
	stage(t, func(c cast) {
		c.sever(1500*time.Millisecond, c.seats[:1], c.sitesOf(node.Gateway))
		c.runUntil(c.now + restoreLimit)
	})
}

// A liar that keeps its links down looks just the same.
func TestASeatThatStaysCutOffFromAGatewayIsOvertaken(t *testing.T) {
	t.Parallel()
	for name, closes := range map[string]bool{"its link seems to be up": false, "its link is down": true} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				const span = 6 * time.Second
				seat := c.seats[0]
				gateway := c.sitesOf(node.Gateway)[0]
				c.trouble(span, seat)
				c.sever(span, []*site{seat}, []*site{gateway})
				if closes {
					gateway.running.after(0, gateway.running.ends[seat.index].close)
				}
				c.expectThreeVotes(seat)
				c.runUntil(c.now + span)
			})
		})
	}
}

// The oracle fails these runs if anybody is ejected.
func TestAGatewayThatIsCutOffFromEveryExecutorEjectsNobody(t *testing.T) {
	stage(t, func(c cast) {
		const span = 6 * time.Second
		gateways := c.sitesOf(node.Gateway)[:1]
		c.sever(span, without(c.sitesOf(node.Executor), c.seats[0]), gateways)
		c.sever(span+3*time.Second, c.seats[:1], gateways) // one link is slow to mend
		c.runUntil(c.now + 2*span)
	})
}

func TestAnHonestSeatOwesNoReadThatItWasSpared(t *testing.T) {
	stage(t, func(c cast) {
		seat := c.seats[0]
		l := c.keepLedger(seat)
		for range 12 {
			c.freeze(harmlessPause, seat)
			c.runUntil(c.now + 2*harmlessPause)
		}
		c.expectDeliveredInTime(l)
		if l.spared == 0 {
			c.violate(Fair, "the gateways heard of no read that %v was spared", seat)
		}
	})
}
