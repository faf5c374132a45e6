package certify

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A dissent that too few could replay in time is not given up while a copy that could settle it is away. Once it is
// settled, the replayers that were wrong are rebuilt. If it never can be, they are rebuilt too, and their stores kept aside.

// maxRecalls bounds how often one executor is asked again, since the replay may be what ends it.
const maxRecalls = 3

// isBack reports whether an executor runs, and has opened its store.
func (c *Certifier) isBack(executor string) bool {
	return c.judge.Present(executor) && c.census.Of(executor).Status.Opening == nil
}

// recall asks those that a dissent has awaited, and that are back, and gives them a replay's full time.
func (c *Certifier) recall(d *wire.Dissent, entry *wire.Control) {
	for _, member := range c.cell.Executors {
		if !c.isBack(member.ID) || !c.judge.Recalls(d, member.ID) {
			continue
		}
		check := d.CheckOf(member.ID)
		if check == nil {
			check = &wire.Dissent_Check{Executor: member.ID}
			d.Checks = append(d.Checks, check)
		}
		check.Incarnation = c.census.Of(member.ID).Process.GetIncarnation()
		if !c.canReplay(d, check, entry) {
			check.Outcome = wire.Dissent_Check_LAPSED
			continue
		}
		check.Outcome = wire.Dissent_Check_PENDING
		check.Recalls++
		check.RecalledAt = c.state.Certified
		c.waits[d.Serial] = replayWait{since: c.judge.Now(), written: c.judge.WriteBytes()}
	}
}

// noteRefuted remembers the replayers that have contradicted a history which is now known to be right.
func (c *Certifier) noteRefuted(d *wire.Dissent) {
	if c.standsAlone(c.soleDissenter(d)) && (c.corroborated(agreeing(d)) || c.isDiscredited(d)) {
		c.settled = append(c.settled, d)
	}
}

// findRefuted has those rebuilt, once the end of their dissents is committed. Each lies or has rotted.
func (c *Certifier) findRefuted() {
	for _, d := range c.settled {
		for _, check := range d.Checks {
			if check.Contradicts() {
				c.judge.FindRefuted(d, check)
			}
		}
	}
	c.settled = nil
}

// isLeftToReplayers reports whether only replayers uphold a dissent, and no copy that could settle it can be waited for.
func (c *Certifier) isLeftToReplayers(d *wire.Dissent) bool {
	awaited := slices.ContainsFunc(c.cell.Executors, func(m node.Member) bool { return c.judge.Recalls(d, m.ID) })
	return !d.Outvoted() && !d.Tied && c.AwaitsOperator(d) && c.overdue(d) && (!awaited || !c.hasRoomToSpare())
}

// replayersDissents gives each of those a dissent of its own. Its store is then set aside and kept as an outvoted seat's is,
// and the executor is rebuilt.
func replayersDissents(d *wire.Dissent) (dissents []*wire.Dissent) {
	for _, check := range d.Checks {
		if check.Contradicts() {
			dissents = append(dissents, &wire.Dissent{
				Executor: check.Executor, Incarnation: check.Incarnation, Witnesses: d.Witnesses,
				Round: d.Round, Base: d.Base, Through: d.Through, NeedsProof: true, ByReplay: true, Answer: []byte("a replay"),
				Checks: slices.DeleteFunc(slices.Clone(d.Checks), (*wire.Dissent_Check).Contradicts),
			})
		}
	}
	return dissents
}
