package voter

import "ledgerline/internal/core/flow"

// retryModest takes the calls of modest names out of a bundle that has waited too long at the leader, and sends them once more.
// They get a new bundle's whole time, or a refusal would turn into an unknown outcome.
// Renewals need none of this, since lease time stops for them, and a prompt refusal has a cause that will last.
func (v *Voter) retryModest(refused *box) {
	if refused.secondTry || refused.class == urgent || v.ticks-refused.openedAt < flow.MaxWait/2 {
		return
	}
	all := refused.contents
	refused.contents = contents{arrivedAt: all.arrivedAt}
	// Those of light names get a bundle of their own, which passes the leader's queue.
	light, others := newBox(refused.gateway, 0, refused.class, v.ticks), newBox(refused.gateway, 0, refused.class, v.ticks)
	light.light = true
	for _, w := range all.waiting {
		switch {
		case w.account == nil || !w.account.IsModest():
			refused.adopt(w, all.calls)
		case w.account.IsLight():
			light.adopt(w, all.calls)
		default:
			others.adopt(w, all.calls)
		}
	}
	for _, again := range [...]*box{light, others} {
		if again.count > 0 {
			v.nextID++
			again.id, again.arrivedAt, again.secondTry = v.nextID, all.arrivedAt, true
			v.queue(again)
		}
	}
}
