package voter

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// mendTicks is how long a link may take to work again after the gateway was itself short of
	// links. One that was cut goes down after 3 s, and is then dialled again.
	mendTicks = 4 * node.Second
	// shortTicks is how long a bundle may lack its second ballot before a holder that is out of earshot is needed.
	shortTicks = node.Tenth
	// newLinkTicks is how much later than the gateway a busy executor may hear that their link is up.
	newLinkTicks = node.Second / 2
)

// link is what the voter knows of its link to a peer. It outlasts each connection.
type link struct {
	up        bool
	changedAt node.Ticks
	// largeUntil is a second after it last brought a large reply.
	largeUntil node.Ticks
	// doubted says that it has brought no reply since the gateway was last cut off.
	doubted bool
	// nextSampleAt is when the signature on its replies is next checked.
	nextSampleAt node.Ticks
	// bypassed says that the last replies that were due on it came only through the leader.
	bypassed bool
	// mendingUntil is set while the gateway is short of links, and cleared by a reply on this one.
	// Until then the trouble is the gateway's, so a relayed copy counts.
	mendingUntil node.Ticks
}

func (v *Voter) linkTo(peer string) *link {
	if v.links[peer] == nil {
		v.links[peer] = new(link)
	}
	return v.links[peer]
}

func (l *link) hear(replies []*wire.Reply, now node.Ticks) {
	if slices.ContainsFunc(replies, (*wire.Reply).IsLarge) {
		l.largeUntil = now + node.Second
	}
	l.doubted = false
	l.bypassed = false
	l.mendingUntil = 0
}

// doubtLinks is for when the gateway hears a leader again. Links that were cut
// meanwhile can seem to be up for seconds while nothing passes.
func (v *Voter) doubtLinks() {
	for _, l := range v.links {
		l.doubted = true
	}
}

func (l *link) change(up bool, now node.Ticks) {
	l.up = up
	l.changedAt = now
	l.doubted = false
}

func (v *Voter) tickLinks() {
	if v.view == nil || !v.lacksLinks() {
		return
	}
	for _, seat := range v.view.Seats {
		v.linkTo(seat.Executor).mendingUntil = v.ticks + mendTicks
	}
}

// cameDirectly reports whether two variants delivered a box's agreed reply on their own
// links. The others must then do so too, or a liar could keep its links down for good.
func (v *Voter) cameDirectly(b *box) bool {
	var room [wire.MaxPlaces]ballot
	direct := slices.DeleteFunc(v.placed(room[:0], b, len(v.view.Seats)), func(cast ballot) bool {
		return cast.verdict != seconds || cast.relayed
	})
	_, _, found := v.majority(direct)
	return found
}

// wantsRelay reports whether the seats should answer new bundles through the leader too.
func (v *Voter) wantsRelay() bool { return v.lacksLinks() || v.ticks < v.relayUntil }

// relayOverNewLink has a gateway that was short of links go on asking for relays for a moment. The holder may
// not know of its link yet, and a reply that it drops is asked for again only if two others have arrived.
func (v *Voter) relayOverNewLink(peer string) {
	isSeated := slices.ContainsFunc(v.view.GetSeats(), func(seat *wire.Seat) bool { return seat.Executor == peer })
	if isSeated && v.lacksLinks() {
		v.relayUntil = max(v.relayUntil, v.ticks+newLinkTicks)
	}
}

// lacksLinks reports whether the gateway's own links leave it short of a majority, as
// just after a start or a partition. A link that is cut may still seem to be up,
// so a bundle that found only a minority counts as such a sign.
func (v *Voter) lacksLinks() bool {
	heard := 0
	for i, seat := range v.view.Seats {
		l := v.linkTo(seat.Executor)
		if i < wire.SeatCount && l.up && !l.doubted {
			heard++
		}
	}
	return heard < 2 || v.ticks < v.minorityUntil
}

// noteShortage asks for relays if a bundle lacks its majority while some holder's replies come
// only through the leader. That one is asked for nothing which two others have not answered.
// This excuses no link, since any bundle may be slow and a liar can keep out of earshot.
func (v *Voter) noteShortage(b *box) {
	if b.answered || len(b.ballots) == 0 || v.ticks-b.openedAt < shortTicks {
		return
	}
	for i, seat := range v.view.GetSeats() {
		if i < wire.SeatCount && v.linkTo(seat.Executor).bypassed {
			v.relayUntil = v.ticks + boxTicks
		}
	}
}
