package certify

import (
	"bytes"
	"slices"

	"ledgerline/internal/core/wire"
)

// orderAudits is how many audits cover the largest range of a resync.
const orderAudits = 7

// order has every copy audited, out of the sweep's turn, where some were said to differ.
type order struct {
	// by is the executor that complained, or empty. Each has one order at most.
	by string
	// An empty end is no end.
	cursor, end []byte
	left        int
}

// Complaint has the judge hear one, and has every copy audited on the range that it disputes.
func (c *Certifier) Complaint(from string, complaint *wire.Complaint) {
	disputed := c.judge.Complaint(from, complaint)
	if disputed != nil {
		c.audits.order(&order{by: from, cursor: disputed.Start, end: disputed.End, left: orderAudits})
	}
}

func (a *audits) order(o *order) {
	if !slices.ContainsFunc(a.orders, func(old *order) bool { return old.by == o.by }) {
		a.orders = append(a.orders, o)
	}
}

// takeTurn returns the order for which an audit has just been cut, or nil if that has ended meanwhile.
func (a *audits) takeTurn() *order {
	if len(a.orders) == 0 {
		return nil
	}
	o := a.orders[0]
	a.orders = slices.Delete(a.orders, 0, 1)
	o.left--
	if o.left > 0 {
		a.orders = append(a.orders, o)
	}
	return o
}

// goOn moves the sweep, or an order, to where an audit was agreed to end.
func (a *audits) goOn(ended *audit, next []byte) {
	o := ended.order
	switch {
	case !ended.Ordered:
		a.cursor = next
	case o == nil || !bytes.Equal(o.cursor, ended.Start):
	case len(next) == 0 || len(o.end) > 0 && bytes.Compare(next, o.end) >= 0:
		a.orders = slices.DeleteFunc(a.orders, func(other *order) bool { return other == o })
	default:
		o.cursor = next
	}
}
