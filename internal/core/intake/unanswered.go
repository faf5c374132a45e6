package intake

import (
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// Rules 7 refuse the field Unanswered, which is to have no effect there. A gateway may not have heard of the rules yet, or of a switch,
// so it leaves the field out only once the cell has refused the write. That refusal is voted on, and leaves no retry record.

// withRepeatUnderRules7 returns the recipient for a request. It decodes none once the cell is known to have newer rules.
func (who *Conn) withRepeatUnderRules7(r voter.Request) voter.Recipient {
	if who.intake.Rules() >= meta.Rules8 || !r.Op.NeedsID() {
		return r.To
	}
	request := who.RequestIn(r)
	if request.Unanswered == 0 {
		return r.To
	}
	request.Unanswered = 0
	return repeatedWithout{who, who.CallFor(request, r.To)}
}

// repeatedWithout is the recipient of a write with Unanswered, and plain is that write without it.
type repeatedWithout struct {
	who   *Conn
	plain voter.Request
}

// Deliver implements voter.Recipient. A write that is invalid for another reason only gets the same answer again.
func (w repeatedWithout) Deliver(tag uint64, reply []byte) {
	if CodeOf(reply) != meta.Invalid {
		w.plain.To.Deliver(tag, reply)
		return
	}
	w.plain.Tag = tag
	w.who.Submit(w.plain)
}
