package executor

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// rig is a real host in a seat, around a variant whose results the test dictates.
// The test also plays the monitors and the gateway.
type rig struct {
	t    *testing.T
	env  *nodetest.Env
	host node.Actor
	// round and hash are those of the last round that was delivered.
	round        uint64
	hash         []byte
	subscription uint64
	machine      puppet
}

// puppet is a machine that answers the next round with the results that it has been given.
type puppet struct {
	variant.Machine
	results variant.Results
}

func (p *puppet) Apply(_ *variant.Round, _ variant.Plan, _ time.Duration, out *variant.Results) (variant.View, error) {
	*out = p.results
	return p, nil
}

func (*puppet) Read(_ *meta.Call, _ variant.Plan, _ int, dst []byte) ([]byte, error) {
	return append(dst, byte(meta.OK)), nil
}

func (*puppet) Release() {}

type puppetStore struct {
	variant.Store
	machine *puppet
}

func (s puppetStore) Start(leaseTime uint64, now time.Duration) (_ variant.Machine, err error) {
	s.machine.Machine, err = s.Store.Start(leaseTime, now)
	return s.machine, err
}

// seatedView is the one in which a rig starts.
func seatedView() *wire.View {
	return &wire.View{Term: 5, Round: 100, Leader: "m1", Seats: []*wire.Seat{{Executor: "a1", Incarnation: 1, Epoch: 1}}}
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, env: nodetest.New(t, nodetest.Peer("a1", node.Executor)), hash: make([]byte, sha256.Size)}
	cell := &node.Cell{Monitors: []string{"m1", "m2", "m3"}, Gateways: []string{"g1"}}
	var err error
	r.host, err = New(r.env, cell, func() (variant.Store, error) { return puppetStore{model.New(), &r.machine}, nil })
	if err != nil {
		t.Fatal(err)
	}
	r.settle()
	genesis := &wire.Certificate{Rules: uint32(meta.OldestRules), Hash: r.hash, Chain: r.hash}
	r.tell(&wire.Message{Body: &wire.Message_Certificates{Certificates: &wire.Certificates{Certificates: []*wire.Certificate{genesis}}}})
	r.show(seatedView())
	return r
}

// settle runs the host until it has nothing to do, with one tick, and returns what it sent.
func (r *rig) settle() []nodetest.Letter {
	for range 2 {
		r.host.Flush()
		for r.env.RunJob() {
			r.host.Flush()
		}
		r.host.Tick()
	}
	sent := r.env.TakeSent()
	for _, letter := range sent {
		if letter.GetStatus() != nil {
			r.subscription = letter.GetStatus().Subscription
		}
	}
	return sent
}

func (r *rig) tell(m *wire.Message) []nodetest.Letter {
	r.host.Receive(nodetest.Peer("m1", node.Monitor), m)
	return r.settle()
}

func (r *rig) show(view *wire.View) { r.tell(&wire.Message{Body: &wire.Message_View{View: view}}) }

// execute delivers a round with one decision, and a write for each reply in
// the results. It returns the host's vote and the monitor that this went to, if it voted.
func (r *rig) execute(results variant.Results) (vote []byte, to string) {
	call := wire.AppendItem(nil, []byte("call"))
	round := &wire.Round{Rules: uint32(meta.OldestRules), Decisions: []uint64{1, 1}}
	for i := range results.Ends {
		round.Writes = append(round.Writes, &wire.Bundle{Gateway: "g1", Id: uint64(i + 1), Calls: call})
	}
	encoded, err := proto.Marshal(round)
	if err != nil {
		r.t.Fatal(err)
	}
	r.round++
	delivery := &wire.Delivery{Number: r.round, PreviousHash: r.hash, Round: encoded}
	r.hash = wire.RoundHash(r.hash, r.round, encoded)
	delivery.Hash = r.hash
	r.machine.results = results
	deliveries := &wire.Deliveries{Deliveries: []*wire.Delivery{delivery}, Subscription: r.subscription}
	for _, letter := range r.tell(&wire.Message{Body: &wire.Message_Deliveries{Deliveries: deliveries}}) {
		if letter.GetVote() != nil {
			return letter.GetVote().Statement.Digests, letter.To
		}
	}
	return nil, ""
}

// puts returns changes from keys and values in turn.
func puts(pairs ...string) (changes record.Batch) {
	for pair := range slices.Chunk(pairs, 2) {
		changes.Put([]byte(pair[0]), []byte(pair[1]))
	}
	return changes
}

func usualResults() variant.Results {
	return variant.Results{Replies: []byte("yesno"), Ends: []int{3, 5}, Changes: puts("a", "1", "b", "2")}
}

func TestAVoteCoversAllThatItsRoundAndTheEarlierOnesDid(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*variant.Results)
		differs bool
	}{
		"a reply":                    {func(r *variant.Results) { r.Replies[4]++ }, true},
		"where a reply ends":         {func(r *variant.Results) { r.Ends[0]++ }, true},
		"a record's value":           {func(r *variant.Results) { r.Changes = puts("a", "1", "b", "3") }, true},
		"a record's key":             {func(r *variant.Results) { r.Changes = puts("a", "1", "c", "2") }, true},
		"a deletion":                 {func(r *variant.Results) { r.Changes.Delete([]byte("c")) }, true},
		"whether a decision is void": {func(r *variant.Results) { r.Void = []int{0} }, true},
		"the order of the changes":   {func(r *variant.Results) { r.Changes = puts("b", "0", "b", "2", "a", "1") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			const oddRound = 2
			usual := newRig(t)
			odd := newRig(t)
			for round := 1; round <= oddRound+2; round++ {
				results := usualResults()
				if round == oddRound {
					c.change(&results)
				}
				usualVote, _ := usual.execute(usualResults())
				oddVote, _ := odd.execute(results)
				if usualVote == nil || bytes.Equal(usualVote, oddVote) == (c.differs && round >= oddRound) {
					t.Errorf("the votes on round %d are %x and %x", round, usualVote, oddVote)
				}
			}
		})
	}
}

func TestARoundThatDidAnythingIsDurableBeforeAWordOfItIsSent(t *testing.T) {
	for name, results := range map[string]variant.Results{
		"writes that change records": usualResults(),
		"a write that is refused":    {Replies: []byte("no"), Ends: []int{2}},
		"an expiry and no write":     {Changes: puts("lease", "over")},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			words := 0
			r.env.OnSend = func(letter nodetest.Letter) {
				if letter.GetReplies() == nil && letter.GetVote() == nil {
					return
				}
				words++
				var last uint64
				err := ReadJournal(r.env.AfterPowerCut().Disk(), func(entry *wire.JournalEntry) error {
					last = entry.Number
					return nil
				})
				if err != nil || last != r.round {
					t.Errorf("as %T on round %d is sent, a power cut leaves the journal at %d, with the error %v", letter.Body, r.round, last, err)
				}
			}
			const rounds = 3
			for range rounds {
				r.execute(results)
			}
			const vote = 1
			if words != rounds*(vote+min(len(results.Ends), 1)) {
				t.Errorf("%d rounds brought %d messages of replies and votes", rounds, words)
			}
		})
	}
}

// A deposed leader's views may arrive after its successor's.
func TestOnlyANewerViewTakesASeatOrRedirectsItsVotes(t *testing.T) {
	seated := seatedView()
	for name, c := range map[string]struct {
		term, round uint64
		followed    bool
	}{
		"an older term":  {seated.Term - 1, seated.Round + 1, false},
		"an older round": {seated.Term, seated.Round - 1, false},
		"a newer round":  {seated.Term, seated.Round + 1, true},
		"a newer term":   {seated.Term + 1, seated.Round - 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.show(&wire.View{Term: c.term, Round: c.round, Leader: "m2", Seats: seated.Seats})
			_, to := r.execute(usualResults())
			if to == "" || (to == "m2") != c.followed {
				t.Errorf("after a view from m2, the vote went to %q", to)
			}
			r.show(&wire.View{Term: c.term, Round: c.round, Leader: "m2"})
			vote, _ := r.execute(usualResults())
			if (vote == nil) != c.followed {
				t.Errorf("after a view without its seat, it voted %x", vote)
			}
		})
	}
}
