package voter

import "ledgerline/internal/core/flow"

// retryModest takes the calls of modest names out of a bundle that has waited too long at the leader, and sends them once more.
// They get a new bundle's whole time, or a refusal would turn into an unknown outcome.
// Renewals need none of this, since lease time stops for them, and a prompt refusal has a cause that will last.
func (v *Voter) retryModest(refused *box) {
	if refused.secondTry || refused.class == urgent || v.ticks-refused.openedAt < flow.MaxWait/2 {
		return
	}
	again := newBox(refused.gateway, v.nextID+1, refused.class, v.ticks)
	all := refused.contents
	again.contents = contents{arrivedAt: all.arrivedAt, secondTry: true}
	refused.contents = contents{arrivedAt: all.arrivedAt}
	for _, w := range all.waiting {
		if w.account != nil && w.account.IsModest() {
			again.adopt(w, all.calls)
		} else {
			refused.adopt(w, all.calls)
		}
	}
	if again.count > 0 {
		v.nextID++
		v.queue(again)
	}
}
