package executor

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// slowEnv is one in which a worker starts no job until it is released.
type slowEnv struct {
	*nodetest.Env
	slow    string
	waiting []func()
}

func (e *slowEnv) NewWorker(name string) node.Worker {
	if name == e.slow {
		return e
	}
	return e.Env
}

func (e *slowEnv) Do(do func() error, done func()) {
	if e.slow == "" {
		e.Env.Do(do, done)
		return
	}
	e.waiting = append(e.waiting, func() { e.Env.Do(do, done) })
}

func (e *slowEnv) release() {
	e.slow = ""
	for _, queue := range e.waiting {
		queue()
	}
}

// restart cuts the power, and starts a host whose worker of the given name, if any, is slow.
func (r *rig) restart(slow string) *slowEnv {
	r.env = r.env.AfterPowerCut()
	env := &slowEnv{Env: r.env, slow: slow}
	cell := &node.Cell{Monitors: []string{"m1", "m2", "m3"}, Gateways: []string{"g1"}}
	var err error
	r.host, err = New(env, cell, func() (variant.Store, error) { return puppetStore{model.New(), &r.machine}, nil })
	if err != nil {
		r.t.Fatal(err)
	}
	r.settle()
	return env
}

func (r *rig) certify(c *wire.Certificate) {
	r.tell(&wire.Message{Body: &wire.Message_Certificates{Certificates: &wire.Certificates{Certificates: []*wire.Certificate{c}}}})
}

// head returns the host's answer to a leader that checks its log, or nil.
func (r *rig) head() *wire.Head {
	for _, letter := range r.tell(&wire.Message{Body: &wire.Message_HeadRequest{HeadRequest: new(wire.HeadRequest)}}) {
		if letter.GetHead() != nil {
			return letter.GetHead()
		}
	}
	return nil
}

func (r *rig) journaled() (rounds [][]byte) {
	err := ReadJournal(r.env.AfterPowerCut().Disk(), func(entry *wire.JournalEntry) error {
		rounds = append(rounds, slices.Concat(wire.Number(entry.Number), entry.Hash))
		return nil
	})
	if err != nil {
		r.t.Fatal(err)
	}
	return rounds
}

func TestAReplayTakesNoOtherRoundThanTheJournalHas(t *testing.T) {
	const rounds = 3
	for agreed := range rounds {
		r := newRig(t)
		genesis := r.hash
		var votes [][]byte
		for range rounds {
			vote, _ := r.execute(usualResults())
			votes = append(votes, vote)
		}
		r.restart("")
		r.certify(&wire.Certificate{Rules: uint32(meta.OldestRules), Hash: genesis, Chain: genesis})
		r.show(seatedView())
		r.round = 0
		r.hash = genesis
		for range agreed {
			r.execute(usualResults())
		}

		fork := r.hash
		journal := r.journaled()
		r.env.OnSend = func(letter nodetest.Letter) {
			if letter.GetReplies() != nil || letter.GetVote() != nil {
				t.Errorf("on another round %d, it sent %T", r.round, letter.Body)
			}
		}
		r.execute(variant.Results{Replies: []byte("no"), Ends: []int{2}})
		r.env.OnSend = nil
		if !slices.EqualFunc(r.journaled(), journal, bytes.Equal) {
			t.Errorf("another round %d changed the journal", r.round)
		}

		r.round--
		r.hash = fork
		vote, _ := r.execute(usualResults())
		if vote == nil || !bytes.Equal(vote, votes[agreed]) {
			t.Errorf("on the true round %d it voted %x, and before %x", r.round, vote, votes[agreed])
		}
	}
}

// A standby's newest round is in its checkpoint log, and a seat's is in its journal.
func TestAHeadIsToldOnlyOnceTheWholeFolderIsRead(t *testing.T) {
	const newest = 3
	for role, work := range map[string]func(*rig){
		"seat": func(r *rig) {
			for range newest {
				r.execute(usualResults())
			}
		},
		"standby": func(r *rig) {
			peer := nodetest.Peer("b1", node.Executor)
			r.host.Link(peer, true)
			view := seatedView()
			view.Round++
			view.Seats = nil
			view.Certified = 1
			view.Members = []*wire.Member{{Id: peer.ID, Status: &wire.Status{Applied: 1}}}
			r.show(view)
			changes := puts("a", "1")
			digest := sha256.Sum256(changes)
			r.hash = bytes.Repeat([]byte{1}, sha256.Size)
			r.certify(&wire.Certificate{Rules: uint32(meta.OldestRules), Number: 1, Round: newest, Hash: r.hash, Chain: r.hash, Digest: digest[:]})
			word := &wire.Statement{Digests: slices.Concat(r.hash, digest[:])}
			part := &wire.CheckpointPart{Number: 1, Size: uint64(len(changes)), Data: changes, Statement: word}
			for range node.Second {
				r.host.Receive(peer, &wire.Message{Body: &wire.Message_CheckpointPart{CheckpointPart: part}})
				r.settle()
			}
		},
	} {
		for _, worker := range []string{"store", "journal"} {
			r := newRig(t)
			work(r)
			env := r.restart(worker)
			early := r.head()
			env.release()
			r.settle()
			head := r.head()
			if head.GetRound() != newest || !bytes.Equal(head.Hash, r.hash) || early != nil && early.Round != newest {
				t.Errorf("a %s told the head {%v} while its %s was slow, and then {%v}", role, early, worker, head)
			}
		}
	}
}
