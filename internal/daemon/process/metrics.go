package process

import (
	"sync/atomic"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/metric"
	"ledgerline/internal/daemon/trace"
)

// overheard takes a monitor's or executor's metrics from the messages that it
// exchanges anyway. So the actor, and the simulator with it, knows nothing of them.
// Messages never change once sent, which lets a scraper read them.
type overheard struct {
	self  *node.Peer
	trace trace.Recorder

	view   atomic.Pointer[wire.View]
	status atomic.Pointer[wire.Status]

	votes, reports, disputes atomic.Uint64
	refusedBundles           [wire.Refusal_REVOCATIONS + 1]atomic.Uint64
}

// metered serves the actor's own metrics if it has any, and else those overheard.
func metered(build Build, o *overheard) Build {
	return func(kit *Kit) (node.Actor, error) {
		actor, err := build(kit)
		o.self = kit.Env.Self()
		if own, ok := actor.(metric.Source); ok {
			metric.Register(own)
		} else {
			metric.Register(o)
		}
		return actor, err
	}
}

func (o *overheard) received(m *wire.Message) {
	o.trace.Note(m)
	switch body := m.Body.(type) {
	case *wire.Message_View:
		o.see(body.View)
	case *wire.Message_Vote:
		o.votes.Add(1)
	case *wire.Message_Reports:
		o.reports.Add(uint64(len(body.Reports.GetTimers()) / 2))
	case *wire.Message_Dispute:
		o.disputes.Add(1)
	}
}

func (o *overheard) sent(m *wire.Message) {
	switch body := m.Body.(type) {
	case *wire.Message_Status:
		o.status.Store(body.Status)
	case *wire.Message_Refusal:
		o.refusedBundles[body.Refusal.Reason].Add(uint64(len(body.Refusal.Bundles)))
	default:
		o.received(m) // what one kind of node sends, only another receives
	}
}

func (o *overheard) see(view *wire.View) {
	if view != nil && view.Supersedes(o.view.Load()) {
		o.view.Store(view)
	}
}

// WriteMetrics implements metric.Source.
func (o *overheard) WriteMetrics(page metric.Page) {
	switch o.self.Kind {
	case node.Monitor:
		o.writeMonitor(page)
	case node.Executor:
		o.writeExecutor(page)
	}
}

func (o *overheard) writeMonitor(page metric.Page) {
	view := o.view.Load()
	page.Flag("ledgerline_monitor_leads", "Whether this monitor is the last leader that it knows of.", view.GetLeader() == o.self.ID)
	page.Gauge("ledgerline_monitor_term", "The Raft term of that leader.", float64(view.GetTerm()))
	page.Gauge("ledgerline_monitor_round", "The last round that the leader announced.", float64(view.GetRound()))
	page.Gauge("ledgerline_monitor_untrimmed_checkpoints", "Certified checkpoints whose rounds the log must still hold.",
		float64(view.GetCertified())-float64(view.GetTrimmed()))
	page.Counter("ledgerline_monitor_votes_total", "Votes received. One may cover several rounds.", o.votes.Load())
	page.Counter("ledgerline_monitor_timer_reports_total", "Fired timers that executors reported.", o.reports.Load())
	page.Counter("ledgerline_monitor_disputes_total", "Disputes that gateways brought.", o.disputes.Load())
	for reason := range o.refusedBundles {
		if wire.Refusal_Reason_name[int32(reason)] == "" {
			continue
		}
		page.Counter("ledgerline_monitor_refused_bundles_total", "Bundles refused before they were proposed.",
			o.refusedBundles[reason].Load(), "reason", wire.Refusal_Reason(reason).String())
	}
}

func (o *overheard) writeExecutor(page metric.Page) {
	status, seated := o.status.Load(), false
	for _, seat := range o.view.Load().GetSeats() {
		seated = seated || seat.GetExecutor() == o.self.ID
	}
	page.Flag("ledgerline_executor_seated", "Whether it holds a seat, or executes as a challenger.", seated)
	page.Flag("ledgerline_executor_whole", "Whether its store holds the whole state.", status.GetPhase() == wire.Status_WHOLE)
	page.Gauge("ledgerline_executor_checkpoint", "The last checkpoint that it applied.", float64(status.GetApplied()))
	page.Gauge("ledgerline_executor_kept_after", "It keeps the checkpoints after this one, which its store's own files hold.", float64(status.GetKeptAfter()))
	page.Gauge("ledgerline_executor_kept_bytes", "The size of the checkpoints that it may not yet forget.", float64(status.GetKeptBytes()))
	page.Gauge("ledgerline_executor_resync_share", "How far its resync has come, from 0 to 1.", status.GetProgress().GetShare())
	page.Counter("ledgerline_executor_votes_total", "Votes sent. One may cover several rounds.", o.votes.Load())
	page.Counter("ledgerline_executor_timer_reports_total", "Fired timers that it reported.", o.reports.Load())
}
