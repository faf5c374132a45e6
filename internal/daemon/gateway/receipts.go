package gateway

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/api"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// If every machine that held a round is rolled back, no node can know. A client that has lived through it can, by its
// api.Receipt. Nothing proves a receipt, so it gets only its own client refused, and only an administrator's raises an alarm.
type receipts struct {
	// latest is what clients are sent. The actor replaces it, and never changes it.
	latest atomic.Pointer[receipt]
	// forgotten is the last trustworthy one that the cell was found to lack.
	forgotten atomic.Pointer[api.Receipt]
}

type receipt struct {
	api.Receipt
	// frame is of api.KindReceipt.
	frame []byte
}

// refusedReceipt is sent in place of the latest to a client whose own the cell lacks.
var refusedReceipt = &receipt{frame: api.AppendBare(nil, api.KindReceipt, nil)}

// errNoReceipt is for a bare pipeline whose client would not notice a rollback, nor a store that has been replaced.
var errNoReceipt = fmt.Errorf("%w: this client offers no receipt, so it is too old: use release 0.7.0 or later, or offer %s after the protocol's name",
	meta.Invalid, api.Receipt{})

// standing is what a gateway can tell of a receipt.
type standing int

const (
	// honoured is also for a round from before a recovery or an admission, whose losses an operator has accepted.
	honoured standing = iota
	// ahead is for a round that this gateway may have yet to hear of.
	ahead
	// inDoubt is ahead, under a new leader that has made no round yet, or in an unknown era. A rollback may have set the clocks back too.
	inDoubt
	forgotten
)

// receiptIn returns the receipt among the protocols of a client's hello, or nil.
func receiptIn(protocols []string) *api.Receipt {
	for _, text := range protocols {
		r, ok := api.ParseReceipt(text)
		if ok {
			return &r
		}
	}
	return nil
}

func (who *identity) show(r *api.Receipt) {
	if r != nil && r.Era != 0 {
		who.shown.Store(r)
	}
}

// presentEra returns nil while the history that goes with a view is on its way.
func presentEra(view *wire.View, history *wire.History) *wire.Era {
	eras := history.GetEras()
	if len(eras) == 0 || eras[len(eras)-1].Id != view.GetEra() {
		return nil
	}
	return eras[len(eras)-1]
}

func standingOf(r api.Receipt, view *wire.View, history *wire.History) standing {
	present := presentEra(view, history)
	if present == nil {
		return ahead
	}
	eras := history.Eras
	if len(eras) > 1 && eras[0].Began == eras[0].Ended {
		eras = eras[1:] // it may be a leap's, which is dated before the rounds that were given up
	}
	i := slices.IndexFunc(eras, func(era *wire.Era) bool { return era.Id == r.Era })
	switch {
	case r.Began < eras[0].Began:
		return honoured
	case i >= 0 && eras[i] != present && r.Time <= eras[i].Ended:
		return honoured
	case i >= 0 && eras[i] == present && r.Time <= view.WallTime:
		return honoured
	case i >= 0 && eras[i] != present, i < 0 && r.Began < view.WallTime:
		return forgotten
	case i < 0, view.Term != present.Term:
		return inDoubt
	}
	return ahead
}

// renew follows each view. A gateway that has itself lived through a rollback holds its last receipt against all its clients.
func (r *receipts) renew(view *wire.View, history *wire.History, clients *openConns) {
	present := presentEra(view, history)
	if present == nil || view.WallTime < present.Began {
		return
	}
	if last := r.latest.Load(); last != nil {
		switch standingOf(last.Receipt, view, history) {
		case ahead, inDoubt:
			return
		case forgotten:
			r.forgotten.Store(&last.Receipt)
			clients.each(func(who *identity) {
				if who.wasServed {
					who.shown.CompareAndSwap(nil, &last.Receipt)
				}
			})
		}
	}
	next := api.Receipt{Era: present.Id, Began: present.Began, Time: view.WallTime}
	r.latest.Store(&receipt{next, api.AppendBare(nil, api.KindReceipt, []byte(next.String()))})
}

// mayHaveForgotten reports whether the cell may lack a round that a client has seen. It is for the actor.
func (r *receipts) mayHaveForgotten(who *identity, view *wire.View, history *wire.History) bool {
	shown := who.shown.Load()
	if shown == nil {
		return false
	}
	if view != who.judgedBy {
		who.judgedBy = view
		who.standing = standingOf(*shown, view, history)
		who.isForgotten.Store(who.standing == forgotten)
	}
	switch {
	case who.standing == honoured:
		who.shown.Store(nil)
		who.judgedBy = nil
	case who.standing == forgotten && who.admin:
		r.forgotten.Store(shown)
	}
	return who.standing == inDoubt || who.standing == forgotten
}

// newReceipt returns the frame that is to go before a client's next replies, if any. It is for the sender.
func (b *bare) newReceipt() []byte {
	due := b.gateway.receipts.latest.Load()
	switch {
	case b.who.isForgotten.Load():
		due = refusedReceipt
	case b.who.shown.Load() != nil:
		return nil // the client must keep its own until that has been judged
	}
	if due == nil || due == b.receipt {
		return nil
	}
	b.receipt = due
	return due.frame
}

func (r *receipts) alarms(heard picture) []string {
	lost := r.forgotten.Load()
	if lost == nil || standingOf(*lost, heard.view, heard.history) != forgotten {
		return nil
	}
	at := time.Unix(0, lost.Time).UTC().Format(time.RFC3339)
	return []string{fmt.Sprintf("the cell has been rolled back: it lacks the round of %s, which a client has seen, so confirmed writes may be lost", at)}
}
