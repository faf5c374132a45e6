package executor

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

func TestOneSignatureServesEveryGatewayAndTheLeader(t *testing.T) {
	gateways := []string{"g1", "g2", "g3"}
	env := nodetest.New(t, nodetest.Peer("a1", node.Executor))
	s := &seat{Host: &Host{env: env, cell: &node.Cell{Gateways: gateways}}}
	for _, c := range []struct{ bundles, bytes, signatures int }{
		{0, 1, 0}, {1, 1, 1}, {12, 1, 1}, {wire.MaxReplies, 1, 1}, {wire.MaxReplies + 1, 1, 2}, {5, maxRepliesBytes / 2, 3},
	} {
		var answers []answer
		owed := map[bool][]uint64{}
		for id := range uint64(c.bundles) {
			b := &wire.Bundle{Gateway: gateways[id%3], Id: id, Relay: id%4 == 0}
			answers = append(answers, answer{b, &wire.Reply{Bundle: id, Round: 7 + id/2, Replies: make([]byte, c.bytes)}})
			owed[false] = append(owed[false], id)
			if b.Relay {
				owed[true] = append(owed[true], id)
			}
		}
		statements := map[*wire.Statement]bool{}
		sent := map[bool][]uint64{}
		for _, m := range s.signReplies(answers) {
			statements[m.Statement] = true
			// A monitor checks all that a gateway may.
			err := node.Admit(env.Self(), node.Monitor, &wire.Message{Body: &wire.Message_Replies{Replies: m.Replies}})
			if err != nil {
				t.Errorf("%+v: %v", c, err)
			}
			for _, reply := range m.Replies.Replies {
				sent[m.toLeader] = append(sent[m.toLeader], reply.Bundle)
				if m.Gateway != gateways[reply.Bundle%3] {
					t.Errorf("%+v: bundle %d is answered to %s", c, reply.Bundle, m.Gateway)
				}
			}
		}
		for _, toLeader := range []bool{false, true} {
			slices.Sort(sent[toLeader])
			if !slices.Equal(sent[toLeader], owed[toLeader]) {
				t.Errorf("%+v: through the leader: %v, it answered %v", c, toLeader, sent[toLeader])
			}
		}
		if len(statements) != c.signatures {
			t.Errorf("%+v: it signed %d times", c, len(statements))
		}
	}
}
