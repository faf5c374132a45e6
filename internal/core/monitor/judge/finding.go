package judge

import (
	"slices"

	"ledgerline/internal/core/wire"
)

// finding is an ejection that has not been ordered yet.
type finding struct {
	*wire.Ejection
	// Only Wrong and Dead may empty a second seat. A mild finding is dropped
	// unless the cell can afford it, and made again at the next tick.
	mild bool
	// slow marks a seat that is late with its votes, but advancing (slow.go).
	slow bool
}

// condemn orders an executor ejected, wiped and re-keyed.
func (j *Judge) condemn(executor string, incarnation uint64, reason wire.Ejection_Reason, detail string, evidence ...*wire.Statement) {
	if incarnation <= j.state.SentenceOf(executor).GetCondemned() {
		return
	}
	e := j.ejection(executor, reason, detail)
	e.Incarnation, e.Rebuild = incarnation, true
	for _, statement := range evidence {
		item := &wire.Evidence{Statement: statement}
		// After a rotation of keys, the incarnation alone does not say which of them signed.
		if peer := j.census.Of(statement.Executor).Peer; peer != nil && peer.Signed(statement) {
			item.Certificate = peer.Certificate
		}
		e.Evidence = append(e.Evidence, item)
	}
	j.find(finding{Ejection: e})
}

func (j *Judge) ejection(executor string, reason wire.Ejection_Reason, detail string) *wire.Ejection {
	process := j.census.Of(executor).Process
	e := &wire.Ejection{
		Executor: executor, Variant: j.variantOf(executor), Reason: reason, Detail: detail,
		Incarnation: process.GetIncarnation(), Life: process.GetLife(),
	}
	if i := j.state.SeatOf(executor); i >= 0 {
		e.Incarnation, e.Life = j.state.Seats[i].Incarnation, max(e.Life, j.state.Seats[i].Life)
	}
	return e
}

// find keeps the gravest finding against each executor.
func (j *Judge) find(f finding) {
	i := slices.IndexFunc(j.findings, func(old finding) bool { return old.Executor == f.Executor })
	switch {
	case i < 0:
		j.findings = append(j.findings, f)
	case f.Rebuild && !j.findings[i].Rebuild, j.findings[i].mild && !f.mild:
		j.findings[i] = f
	}
}

func (j *Judge) accused(executor string) bool {
	return slices.ContainsFunc(j.findings, func(f finding) bool { return f.Executor == executor })
}

// doomed reports whether an executor is about to be wiped.
func (j *Judge) doomed(executor string) bool {
	wipes := func(e *wire.Ejection) bool { return e.Executor == executor && e.Rebuild }
	return j.proposed.GetRetire() == executor || slices.ContainsFunc(j.proposed.GetEjections(), wipes) ||
		slices.ContainsFunc(j.findings, func(f finding) bool { return wipes(f.Ejection) })
}
