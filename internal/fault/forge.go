package fault

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// forge has a gateway or a follower slander every executor that a view names.
func (n *Node) forge(view *wire.View) {
	if view == nil {
		return
	}
	if n.in.strikes(ForgeDisputes) {
		n.forgeDisputes(view)
	}
	if n.in.strikes(ForgeDirectives) {
		n.forgeDirectives(view)
	}
}

func executorsIn(view *wire.View) (executors []*wire.Member) {
	for _, member := range view.Members {
		if member.Variant != "" {
			executors = append(executors, member)
		}
	}
	return executors
}

// forgeDisputes says that each executor contradicted the next two, which are of other variants.
func (n *Node) forgeDisputes(view *wire.View) {
	executors := executorsIn(view)
	for accused := range executors {
		dispute := &wire.Dispute{Round: view.Round, Bundle: 1}
		for i := range wire.SeatCount {
			speaker := executors[(accused+i)%len(executors)]
			reply := &wire.Reply{Bundle: dispute.Bundle, Round: dispute.Round, Replies: []byte{byte(min(i, 1))}}
			ballot := &wire.Statement{
				Kind: wire.Statement_REPLY, Executor: speaker.Id, Incarnation: speaker.Process.GetIncarnation(),
				Number: view.Round, Digests: wire.ReplyDigests(n.Self().ID, []*wire.Reply{reply}),
			}
			ballot.Signature = n.Sign(ballot.Signed())
			dispute.Ballots = append(dispute.Ballots, ballot)
		}
		n.send(n.link(view.Leader), &wire.Message{Body: &wire.Message_Dispute{Dispute: dispute}})
	}
}

// forgeDirectives tells the wardens that every executor is decommissioned, in a view and in its own report.
func (n *Node) forgeDirectives(view *wire.View) {
	forged := new(wire.View)
	report := new(wire.DisposalReport)
	for _, executor := range executorsIn(view) {
		process := executor.Process
		forged.Members = append(forged.Members, &wire.Member{Id: executor.Id, Decommissioned: process.GetIncarnation(), Terminated: process.GetInstance()})
		report.Directives = append(report.Directives, &wire.Directive{Id: executor.Id, Decommissioned: process.GetIncarnation(), Terminated: process.GetInstance(), Wrong: true})
	}
	for _, l := range n.links {
		if l.told != nil && l.told.Kind == node.Warden {
			n.send(l, &wire.Message{Body: &wire.Message_View{View: forged}})
			n.send(l, &wire.Message{Body: &wire.Message_DisposalReport{DisposalReport: report}})
		}
	}
}
