package judge

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A list of void decisions may fill a whole message. The leader reads only as many
// as the vote's new rounds can have had, so the one that counts here is out of reach.
func TestAVoteCannotListVoidsWithoutEnd(t *testing.T) {
	const timer, owing = 2000, 1
	for name, test := range map[string]struct {
		void      []uint64
		repeated  bool
		cancelled bool
	}{
		"an honest list":    {void: []uint64{timer, timer}, cancelled: true},
		"a padded list":     {void: append([]uint64{timer, timer}, make([]uint64, 1000)...)},
		"on no later round": {void: []uint64{timer, timer}, repeated: true},
	} {
		c := newCell([]string{"a1", "b1", "c1"})
		c.run(2 * node.Second)
		if err := c.do("a1 c1: report 2000"); err != nil {
			t.Fatal(err)
		}
		c.round()
		voter := c.named([]string{"c1"})[0]
		statement := voter.says(wire.Statement_VOTE, c.state.Round, digest(c.state.Round, false))
		if test.repeated {
			c.judge.Vote(voter.peer(), &wire.Vote{Statement: statement})
		}
		c.judge.Vote(voter.peer(), &wire.Vote{Statement: statement, Void: test.void})
		if cancelled := c.tally.OldestDebt(owing) == 0; cancelled != test.cancelled {
			t.Errorf("%s: the debt was cancelled: %v", name, cancelled)
		}
	}
}
