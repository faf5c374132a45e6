package judge

import (
	"fmt"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// auditTicks is the least time between audits.
	auditTicks = node.Second / 2
	// maxAudits bounds those kept open for executors that lag.
	maxAudits = 256
)

// audits sweep the whole state of every executor, a range at a time, to find
// damage in records that no client reads.
type audits struct {
	cursor   []byte
	openedAt node.Ticks
	open     []*audit
	records  map[string]*auditRecord
}

// auditRecord is the streak of one incarnation.
type auditRecord struct {
	incarnation uint64
	streak
}

func (a *audits) recordOf(executor *node.Peer) *streak {
	if r := a.records[executor.ID]; r == nil || r.incarnation != executor.Incarnation {
		a.records[executor.ID] = &auditRecord{incarnation: executor.Incarnation}
	}
	return &a.records[executor.ID].streak
}

type audit struct {
	poll
	checkpoint uint64
	decided    bool
	// owing are the executors that were current when it was cut, and have not answered.
	owing []auditor
}

type auditor struct {
	executor string
	life     uint64
	// passedAt is when it said that it had applied the checkpoint.
	passedAt node.Ticks
}

// nextAudit returns the audit for the checkpoint being cut, if one is due. The
// sweep goes on from where the last was agreed to end.
func (j *Judge) nextAudit() *wire.Audit {
	a := &j.audits
	wait := auditTicks
	if n := len(a.open); n > 0 && !a.open[n-1].decided {
		wait *= 20
	}
	if j.now-a.openedAt < wait {
		return nil
	}
	return &wire.Audit{Start: a.cursor, Seed: j.draw()}
}

func (j *Judge) openAudit(order *wire.Audit) {
	if order == nil {
		return
	}
	opened := &audit{checkpoint: j.state.LastCut()}
	for _, member := range j.cell.Executors {
		if status := j.census.Of(member.ID).Status; j.current(member.ID) {
			opened.owing = append(opened.owing, auditor{executor: member.ID, life: status.Life})
		}
		j.watchAuditor(member.ID, opened.checkpoint)
	}
	a := &j.audits
	a.open, a.openedAt = append(a.open[max(len(a.open)+1-maxAudits, 0):], opened), j.now
}

// watchAuditor catches an executor that is excused from every audit. A seat that
// votes has a whole store, whatever its status says.
func (j *Judge) watchAuditor(executor string, checkpoint uint64) {
	e, seat := j.census.Of(executor), j.state.SeatOf(executor)
	if e.Status == nil || !j.current(executor) && (seat < 0 || !j.tenures[seat].caughtUp) {
		return
	}
	record := j.audits.recordOf(e.Peer)
	if record.ask(checkpoint, e.Status.Applied); record.tooLong() {
		j.doubtData(executor, fmt.Sprintf("passed %d audits in a row without a digest", maxMissed))
	}
}

func (j *Judge) audited(from *node.Peer, s *wire.Statement) {
	i := slices.IndexFunc(j.audits.open, func(a *audit) bool { return a.checkpoint == s.Number })
	if i < 0 {
		return
	}
	a := j.audits.open[i]
	if !a.has(from.ID) {
		*j.audits.recordOf(from) = streak{}
	}
	a.add(from.Variant, s)
	a.excuse(from.ID)
	if agreed, _, found := a.majority(); found && !a.decided {
		a.decided, j.audits.cursor = true, agreed.Subject
	}
	j.condemnDissent(&a.poll, wire.AuditDigest)
}

func (a *audit) excuse(executor string) {
	a.owing = slices.DeleteFunc(a.owing, func(o auditor) bool { return o.executor == executor })
}

func (a *audits) excuse(executor string) {
	for _, open := range a.open {
		open.excuse(executor)
	}
}

// findSilentAuditors catches executors that pass a checkpoint without its audit
// and without an excuse. Their data is in doubt.
func (j *Judge) findSilentAuditors() {
	for _, a := range j.audits.open {
		// One that has restarted or begun a resync may never stop at that checkpoint.
		a.owing = slices.DeleteFunc(a.owing, func(o auditor) bool {
			status := j.census.Of(o.executor).Status
			return status.GetLife() != o.life || status.Phase != wire.Status_WHOLE
		})
		for i := range a.owing {
			o := &a.owing[i]
			switch {
			case !a.decided || j.census.Of(o.executor).Status.Applied < a.checkpoint:
			case o.passedAt == 0:
				o.passedAt = j.now
			case j.now-o.passedAt >= lateTicks && j.present(o.executor) && j.canSpare(o.executor):
				j.doubtData(o.executor, fmt.Sprintf("withheld its %s at checkpoint %d", wire.AuditDigest, a.checkpoint))
			}
		}
	}
}

// doubtData has an executor rebuilt, if the cell can afford that.
func (j *Judge) doubtData(executor, detail string) {
	late := j.ejection(executor, wire.Ejection_LATE, detail)
	late.Rebuild = true
	j.find(finding{Ejection: late, mild: true})
}
