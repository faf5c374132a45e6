package gateway

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
)

// picture is what the voter last heard. None of it changes afterwards.
type picture struct {
	view    *wire.View
	history *wire.History
	fresh   bool
	traffic voter.Traffic
	// monitorAlarms name machines, and so are for administrators.
	monitorAlarms []string
}

func (g *gateway) picture(ctx context.Context) (picture, error) {
	return await(ctx, g, func(answer func(picture)) {
		view, history, fresh := g.View()
		traffic := g.Traffic()
		overloaded, noMajority := g.Refused()
		traffic.NoMajority += noMajority
		traffic.Overloaded += overloaded
		answer(picture{view, history, fresh, traffic, g.MonitorAlarms()})
	})
}

func (s cellService) Status(ctx context.Context, _ *emptypb.Empty) (*api.CellStatus, error) {
	answers, err := await(ctx, s.gateway, s.whenKnown)
	if err != nil {
		return nil, err
	}
	heard, err := s.picture(ctx)
	if err != nil {
		return nil, err
	}
	status := &api.CellStatus{Gateway: s.id, Stale: !heard.fresh, CellsAnnounced: uint32(len(s.cells())), Traffic: trafficOf(&heard.traffic)}
	status.NotAnswering = !answers
	if heard.view != nil {
		heard.describe(status, identityOf(ctx).admin)
	}
	if identityOf(ctx).admin {
		status.Alarms = append(heard.monitorAlarms, status.Alarms...)
	}
	status.Alarms = slices.Concat(status.Alarms, s.capacity.alarms(s.id), s.receipts.alarms(heard))
	if heard.fresh && s.awaitsList.Load() {
		status.NotAnswering = true
		status.Alarms = append(status.Alarms, errNotInherited.Error())
	}
	if heard.fresh && s.mayLackForwards() {
		status.Alarms = append(status.Alarms, s.lostForwardsAlarm())
	}
	status.Alarms = slices.Concat(status.Alarms, s.undecidedAlarms(identityOf(ctx).admin), s.hiddenAlarms(identityOf(ctx).admin))
	if !heard.fresh {
		status.Leader, status.Voting = "", 0
		status.Alarms = append([]string{"the monitor has no leader that gateway " + s.id + " can hear"}, status.Alarms...)
	}
	return status, nil
}

func (p picture) describe(s *api.CellStatus, admin bool) {
	v := p.view
	s.Leader, s.Epoch, s.Round, s.Voting, s.Checkpoint = v.Leader, v.Epoch, v.Round, v.Voting, v.Certified
	s.Alarms, s.Trusted, s.Quarantined = v.Alarms, v.Trusted, v.Quarantined
	s.WallTime, s.LeaseTimeMs, s.Counters = timestamp(v.WallTime), v.LeaseTime, countersOf(v.Counters)
	s.LostBelow = v.LostBelow
	for _, u := range v.Unchecked {
		s.Unchecked = append(s.Unchecked, &api.UncheckedRounds{FirstRound: u.FirstRound, LastRound: u.LastRound, Began: timestamp(u.Began), Ended: timestamp(u.Ended)})
	}
	s.LoadPercent = v.Budget.GetUsedPercent()
	if room, known := v.RoomBytes(); known {
		s.RoomBytes = &room
	}
	s.Rules = v.Rules
	s.AttestedRules = v.AttestedRules
	for _, member := range v.Members {
		s.Nodes = append(s.Nodes, nodeOf(member, admin))
	}
	if v.Cells > 0 {
		s.CellsAnnounced = min(s.CellsAnnounced, v.Cells)
	}
	for _, ejection := range p.history.GetEjections() {
		s.Ejections = append(s.Ejections, ejectionOf(ejection, admin))
	}
}

func lower(name fmt.Stringer) string { return strings.ToLower(name.String()) }

// kindOf tells a node that is down by its ID, whose letter is that of its kind.
func kindOf(m *wire.Member) node.Kind {
	switch {
	case m.Variant != "":
		return node.Executor
	case m.Role == wire.Member_SERVING || m.Role == wire.Member_DOWN && strings.HasPrefix(m.Id, "g"):
		return node.Gateway
	}
	return node.Monitor
}

func nodeOf(m *wire.Member, admin bool) *api.Node {
	n := &api.Node{
		Id: m.Id, Kind: string(kindOf(m)), Role: lower(m.Role), Variant: m.Variant, Flushing: m.Flushing(),
		Incarnation: m.Process.GetIncarnation(), Outdated: m.Process.GetOutdated(), LagMs: m.LagMs, Checkpoint: m.Status.GetApplied(),
		KeySeries: m.Process.GetKeySeries(), OldestSeries: m.Process.GetOldestSeries(),
		Release: m.Process.GetRelease(), NewestRules: m.Process.GetNewestRules(),
		Owes: m.Owes, Challenges: m.Challenges, Store: m.Store(),
	}
	if o := m.Status.GetOpening(); o != nil {
		n.Opening = &api.Opening{Seconds: o.Seconds, Replayed: o.Replayed, ToReplay: o.ToReplay}
	}
	if p := m.Process; p != nil && admin {
		n.Machine, n.Pid, n.Dir, n.MetricsAddress, n.Unconfined = p.Machine, p.Pid, p.Dir, p.MetricsAddress, p.Unconfined
		n.SetAside = p.SetAside
	}
	if p := m.Status.GetProgress(); p != nil && m.Role == wire.Member_REBUILDING {
		n.Resync = &api.Resync{Bytes: p.Bytes, Records: p.Records, SecondsLeft: p.SecondsLeft}
		// The executor's own word, which may be NaN and so break every reader's JSON.
		if p.Share > 0 {
			n.Resync.Share = min(p.Share, 1)
		}
	}
	return n
}

func ejectionOf(e *wire.Ejection, admin bool) *api.Ejection {
	ejection := &api.Ejection{
		Serial: e.Serial, Node: e.Executor, Variant: e.Variant, Reason: lower(e.Reason), Detail: e.Detail,
		At: timestamp(e.WallTime), WasSeated: e.WasSeated, Rebuilt: e.Rebuild, RestoredMs: e.RestoredMs,
	}
	for _, evidence := range e.Evidence {
		if s := evidence.Statement; s != nil && admin {
			ejection.Evidence = append(ejection.Evidence, &api.Evidence{
				Kind: lower(s.Kind), Executor: s.Executor, Incarnation: s.Incarnation, Number: s.Number,
				Subject: s.Subject, Digests: s.Digests, Signature: s.Signature, Certificate: evidence.Certificate,
			})
		}
	}
	return ejection
}

func countersOf(c *wire.Counters) *api.Counters {
	counters := &api.Counters{
		Reads: c.GetReads(), Writes: c.GetWrites(), Decisions: c.GetDecisions(), Voided: c.GetVoided(), Rotations: c.GetRotations(),
	}
	lateness := c.GetLateness()
	for len(lateness) > 0 && lateness[len(lateness)-1] == 0 {
		lateness = lateness[:len(lateness)-1]
	}
	for bucket, count := range lateness {
		counters.Lateness = append(counters.Lateness, &api.Bucket{UpToMs: wire.LatenessBound(bucket), Count: count})
	}
	return counters
}

func trafficOf(t *voter.Traffic) *api.Traffic {
	return &api.Traffic{
		ReadWaits: waitsOf(&t.Reads), WriteWaits: waitsOf(&t.Writes),
		NoMajority: t.NoMajority, Overloaded: t.Overloaded, OutcomeUnknown: t.OutcomeUnknown,
	}
}

func waitsOf(w *voter.Waits) (waits []*api.Wait) {
	for bucket, count := range w.Counts {
		if count > 0 {
			waits = append(waits, &api.Wait{UpToUs: uint64(voter.WaitBound(bucket).Microseconds()), Count: count})
		}
	}
	return waits
}
