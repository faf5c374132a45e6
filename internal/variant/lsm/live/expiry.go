package live

import (
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/warm"
	"ledgerline/meta"
)

// Expiry is a lease, other than a lock, that a round's decision ends.
//
// Expiries commute, and what each changes lies in structures that share nothing. So each structure
// takes all of a round's in a loop of its own, which asks for its memory ahead.
// Threads for those loops gained nothing (journal/variant-lsm.md).
type Expiry struct {
	// Decision is its position in the round.
	Decision int
	Number   uint64
	Record   []byte

	session, inode uint64
	mode           meta.LeaseMode
	timer          timerID
}

// inStages calls each stage for every position below count. A stage runs some positions ahead of the next, whose memory it asks for.
func inStages(count int, stages ...func(int)) {
	const stride = 16
	for from := 0; from < count+stride*(len(stages)-1); from += stride {
		for behind, stage := range stages {
			first := from - behind*stride
			for i := max(first, 0); i < min(first+stride, count); i++ {
				stage(i)
			}
		}
	}
}

// AppendExpiries appends those that some decisions bring, each lease once. The caller must go on to Expire.
func (t *Tables) AppendExpiries(expiries []Expiry, decisions []variant.Timer) []Expiry {
	inStages(len(decisions),
		func(i int) { t.stripe(decisions[i].ID).leases.warm(decisions[i].ID) },
		func(i int) { warm.List(t.leaseOf(decisions[i].ID).record) },
		func(i int) {
			held := t.leaseOf(decisions[i].ID)
			l := layout.ParseLease(held.record)
			if l.Deadline == 0 || l.Deadline != decisions[i].Deadline || l.Space != 0 || held.isExpiring {
				return
			}
			held.isExpiring = true
			expiries = append(expiries, Expiry{i, decisions[i].ID, held.record, l.Session, l.Inode, l.Mode, held.timer})
		})
	return expiries
}

// Expire deletes the leases.
func (t *Tables) Expire(expiries []Expiry) {
	t.leaveInodes(expiries)
	t.leaveSessions(expiries)
	t.leaveWheel(expiries)
	inStages(len(expiries),
		func(i int) { warm.ObjectToWrite(t.lockOf(expiries[i].Number)) },
		func(i int) { t.putLease(expiries[i].Number, lease{}) })
}

func (t *Tables) leaveInodes(all []Expiry) {
	inStages(len(all),
		func(i int) {
			held := t.leaseOf(all[i].Number)
			t.stripe(all[i].inode).tenants.warm(all[i].inode)
			t.stripe(held.previous).leases.warm(held.previous)
			t.stripe(held.next).leases.warm(held.next)
		},
		func(i int) { t.unchain(all[i].inode, all[i].mode, t.leaseOf(all[i].Number)) })
}

func (t *Tables) leaveSessions(all []Expiry) {
	inStages(len(all),
		func(i int) { t.stripe(all[i].session).sessions.warm(all[i].session) },
		func(i int) { warm.ObjectToWrite(t.sessionOrBlank(all[i].session)) },
		func(i int) { warm.ListToWrite(t.sessionOrBlank(all[i].session).leases.few) },
		func(i int) { t.leaveSession(all[i].session, all[i].Number) })
}

func (t *Tables) leaveWheel(all []Expiry) {
	w := &t.Wheel
	inStages(len(all),
		func(i int) { warm.ObjectToWrite(w.at(all[i].timer)) },
		func(i int) { w.warmNeighbours(all[i].timer) },
		func(i int) {
			w.owe(all[i].timer)
			w.move(all[i].timer, all[i].Number, 0)
		})
}
