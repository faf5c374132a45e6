package voter

import (
	"slices"

	"ledgerline/meta"
)

// Caller is who made a request. IsBarred is called by the actor and must not block.
// It must allow for every history and view that the voter has received.
type Caller interface {
	IsBarred() bool
}

func (w waiter) isBarred() bool { return w.caller != nil && w.caller.IsBarred() }

// dropBarred refuses the calls of an unsent box whose callers have lost their rights while it waited.
func (v *Voter) dropBarred(b *box) {
	if !slices.ContainsFunc(b.waiting, waiter.isBarred) {
		return
	}
	all := b.contents
	b.contents = contents{arrivedAt: all.arrivedAt, secondTry: all.secondTry}
	barred := &box{class: b.class}
	for _, w := range all.waiting {
		into := b
		if w.isBarred() {
			into = barred
		}
		into.adopt(w, all.calls)
	}
	v.fail(barred, meta.NoMajority)
	if b.count == 0 {
		v.fail(b, meta.NoMajority)
	}
}
