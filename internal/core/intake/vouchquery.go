package intake

import (
	"bytes"
	"slices"

	"ledgerline/internal/core/forward"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// asksForVoucher reports whether a request is a GetXattr of the root's vouchers that names one of them.
func asksForVoucher(who *Conn, r voter.Request) bool {
	if r.Op != meta.OpGetXattr || !bytes.Contains(r.Call, []byte(meta.HomesXattr)) {
		return false
	}
	request := who.RequestIn(r)
	return request.Name == meta.HomesXattr && request.Value != "" && request.At <= meta.Root && isByNumber(request)
}

// submitVoucherQuery tells whoever may search the root whether it has a voucher. The whole
// list would let a user who may not read the root try out names at leisure.
func (in *Intake) submitVoucherQuery(who *Conn, r voter.Request) {
	e := newFollowUp(who, r)
	answer := func(list *meta.Reply) {
		if slices.Contains(forward.Vouchers(list.Value), e.request.Value) {
			e.finish(meta.ValueReply(e.request.Value))
		} else {
			e.finish(meta.NoAttribute.Reply())
		}
	}
	e.next = func() {
		e.demand(who.encoded, meta.Request{Op: meta.OpStat, Path: ".", As: e.request.As}, func(*meta.Reply) {
			e.demand(operator, meta.Request{Op: meta.OpGetXattr, Name: meta.HomesXattr}, answer)
		})
	}
	e.enqueue()
}
