package gateway

import (
	"context"
	"strconv"
	"strings"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/metric"
	"ledgerline/meta"
)

// scrapeTime is how long a scrape waits for the actor.
const scrapeTime = 2 * time.Second

// WriteMetrics implements metric.Source. The cell's metrics come from gateways
// because they are trusted, hear every ejection, and stay put in an election.
// One that does not hear the leader leaves them out, so that none is ever stale.
func (g *gateway) WriteMetrics(page metric.Page) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTime)
	defer cancel()
	heard, _ := g.picture(ctx) // a gateway that hangs hears nothing
	page.Flag("ledgerline_gateway_hears_leader", "Whether it has heard the monitor's leader within a second.", heard.fresh)
	established, most := g.capacity.use()
	page.Gauge("ledgerline_gateway_connections", "Its clients' connections.", float64(established))
	page.Gauge("ledgerline_gateway_max_connections", "The connections that its limit on open files allows.", float64(most))
	if ctx.Err() == nil {
		writeTraffic(page, &heard.traffic)
	}
	if heard.fresh {
		writeCell(page, heard.view)
		writeMembers(page, heard.view)
		writeAuditLog(page, g.readAuditLog(ctx))
		writeEjections(page, heard.history.GetEjections())
	}
}

func writeTraffic(page metric.Page, t *voter.Traffic) {
	bound := func(bucket int) float64 { return voter.WaitBound(bucket).Seconds() }
	for class, waits := range map[string]*voter.Waits{"read": &t.Reads, "write": &t.Writes} {
		page.Histogram("ledgerline_gateway_wait_seconds", "Voted requests, by the time from their bundle's first request to its majority.",
			waits.Counts[:], bound, waits.Sum.Seconds(), "class", class)
	}
	for code, count := range map[meta.Code]uint64{meta.NoMajority: t.NoMajority, meta.Overloaded: t.Overloaded, meta.OutcomeUnknown: t.OutcomeUnknown} {
		page.Counter("ledgerline_gateway_unvoted_requests_total", "Requests that got an error in place of a voted reply.", count, "code", code.Error())
	}
	page.Counter("ledgerline_gateway_disputes_total", "Ballots that a majority contradicted.", t.Disputes)
	page.Gauge("ledgerline_gateway_pending_requests", "Requests that await their majority.", float64(t.Pending))
}

func writeCell(page metric.Page, v *wire.View) {
	page.Gauge("ledgerline_cell_voting_seats", "Seats whose votes on fresh rounds are arriving and matching.", float64(v.Voting))
	page.Gauge("ledgerline_cell_load_ratio", "How much of the cell's capacity is in use.", float64(v.Budget.GetUsedPercent())/100)
	braked := min(len(v.Budget.GetBrake()), 1)
	page.Gauge("ledgerline_cell_braked", "Whether work is being held back, by which rule, and for which node.", float64(braked),
		"rule", v.Budget.GetBrake(), "cause", v.Budget.GetBrakeNode())
	page.Gauge("ledgerline_cell_alarms", "Alarms that the monitor has raised.", float64(len(v.Alarms)))
	page.Flag("ledgerline_cell_quarantine", "Whether a variant is quarantined.", v.Quarantined != "")
	page.Flag("ledgerline_cell_trusting_one_copy", "Whether an operator has named a copy to trust alone.", v.Trusted != "")
	page.Flag("ledgerline_cell_awaits_switch", "Whether every node has newer rules than the cell follows.", v.Rules != 0 && v.AttestedRules > v.Rules)
	unchecked := func(first, count uint64) {
		page.Gauge("ledgerline_cell_unchecked_rounds", "How many rounds in a row rest on two seats alone.", float64(count), "first_round", strconv.FormatUint(first, 10))
	}
	for _, u := range v.Unchecked {
		unchecked(u.FirstRound, u.LastRound-u.FirstRound+1)
	}
	if len(v.Unchecked) == 0 {
		unchecked(0, 0) // so that a sound cell can be told from a metric that is missing
	}
	page.Gauge("ledgerline_cell_epoch", "The number of seat changes.", float64(v.Epoch))
	page.Counter("ledgerline_cell_rounds_total", "Rounds committed.", v.Round)
	page.Counter("ledgerline_cell_checkpoints_total", "The last certified checkpoint.", v.Certified)

	c := v.Counters
	for class, count := range map[string]uint64{"read": c.GetReads(), "write": c.GetWrites()} {
		page.Counter("ledgerline_cell_requests_total", "Requests ordered.", count, "class", class)
	}
	page.Counter("ledgerline_cell_timer_decisions_total", "Expiries decided, the void ones included.", c.GetDecisions())
	page.Counter("ledgerline_cell_void_decisions_total", "Decisions that a renewal made void.", c.GetVoided())
	page.Counter("ledgerline_cell_rotations_total", "Rotations of a healthy seat.", c.GetRotations())
	bound := func(bucket int) float64 {
		return float64(wire.LatenessBound(min(bucket, wire.LatenessBuckets-2))) / 1000
	}
	var sum float64
	for bucket, count := range c.GetLateness() {
		sum += float64(count) * bound(bucket)
	}
	page.Histogram("ledgerline_cell_expiry_lateness_seconds", "Decisions by lease time past their deadline. The sum is an upper bound.", c.GetLateness(), bound, sum)
}

func writeMembers(page metric.Page, v *wire.View) {
	standbys := map[string]float64{}
	for _, m := range v.Members {
		kind := kindOf(m)
		page.Flag("ledgerline_cell_member_down", "Whether the leader has lost a node.", m.Role == wire.Member_DOWN, "member", m.Id)
		page.Flag("ledgerline_cell_member_rebuilding", "Whether a node is catching up.", m.Role == wire.Member_REBUILDING, "member", m.Id)
		if kind != node.Executor {
			continue
		}
		standbys[m.Variant] += 0 // a variant with none must still be listed
		switch m.Role {
		case wire.Member_STANDBY:
			standbys[m.Variant]++
		case wire.Member_ACTIVE:
			page.Gauge("ledgerline_cell_seat_lag_seconds", "The age of the oldest round that an active has not voted on.",
				float64(m.LagMs)/1000, "member", m.Id, "variant", m.Variant)
		}
	}
	for variant, count := range standbys {
		page.Gauge("ledgerline_cell_standbys", "Standbys that are current enough to be promoted.", count, "variant", variant)
	}
}

// writeEjections gives times and not counts by reason, since the history keeps only the latest.
func writeEjections(page metric.Page, ejections []*wire.Ejection) {
	var serial uint64
	var failedAuditAt, restoreSeconds float64
	lastAt := map[wire.Ejection_Reason]float64{}
	for _, e := range ejections {
		at := time.Duration(e.WallTime).Seconds()
		serial, lastAt[e.Reason] = e.Serial, at
		if failedAudit(e) {
			failedAuditAt = at
		}
		if e.RestoredMs != nil {
			restoreSeconds = float64(*e.RestoredMs) / 1000
		}
	}
	page.Counter("ledgerline_cell_ejections_total", "Executors ejected.", serial)
	page.Gauge("ledgerline_cell_last_restore_seconds", "The last time from an ejection to three-way voting.", restoreSeconds)
	page.Gauge("ledgerline_cell_last_failed_audit_timestamp_seconds", "When an executor last failed an audit, or 0.", failedAuditAt)
	for number := range wire.Ejection_Reason_name {
		reason := wire.Ejection_Reason(number)
		page.Gauge("ledgerline_cell_last_ejection_timestamp_seconds", "When an executor was last ejected, or 0.", lastAt[reason], "reason", lower(reason))
	}
}

// failedAudit covers a wrong digest and a withheld one, which leaves no evidence.
func failedAudit(e *wire.Ejection) bool {
	return len(e.Evidence) > 0 && e.Evidence[0].Statement.GetKind() == wire.Statement_AUDIT || strings.Contains(e.Detail, wire.AuditDigest)
}
