package gateway

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"ledgerline/api"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	copyRangeBytes = 2 << 20
	// copyLead is how many checkpoints ahead a range is named, for its sources to hear
	// in time; and how many behind changes are asked for, for the standbys to have them.
	copyLead = 2
	// copyLag is how far behind a store may be and still serve ranges.
	copyLag = 8
	// copyTime bounds one call, so that its caller can try again while checkpoints are kept.
	copyTime = 3 * time.Second
	// witnessTime is how long a range that two variants agree on waits for copies that could corroborate it, and could all be a liar's.
	witnessTime = 500 * time.Millisecond
	// maxInquiries bounds the pieces under way at one gateway, for all administrators.
	maxInquiries = 32
)

// copier fetches the pieces of a backup from the executors. It belongs to the
// actor, which only passes messages: the callers' goroutines compare them.
type copier struct {
	send      func(to string, m *wire.Message)
	inquiries []*inquiry
}

// inquiry is one question, put to executors of several variants.
type inquiry struct {
	proof proof
	// questions are by executor, and each is deleted once it is answered.
	questions map[string]*wire.Message
	// unheard has the variant of each witness that has vouched for nothing yet, whether or not it was asked. It belongs to the caller.
	unheard map[string]string
	// answers has room for all.
	answers chan testimony
	// disputedBy has those that contradicted a verdict which is not corroborated.
	disputedBy []string
}

// proof is what an answer needs. Two variants that agree on a store's records may be a rotten copy and a liar.
type proof int

const (
	// With everyCopy asked, an answer that none can corroborate needs their verdict, and that no honest witness is sure to be unheard.
	everyCopy proof = iota
	// Of fewCopies, only a corroborated answer will do.
	fewCopies
	// For changes twoVariants are enough, since an honest copy checks them against their certificate.
	twoVariants
)

type testimony struct {
	executor, variant string
	*wire.Message
}

func (c *copier) hear(from *node.Peer, m *wire.Message) {
	for _, q := range c.inquiries {
		if answers(m, q.questions[from.ID]) {
			delete(q.questions, from.ID)
			q.answers <- testimony{from.ID, from.Variant, m}
		}
	}
}

func answers(m, question *wire.Message) bool {
	if asked, part := question.GetCheckpointRequest(), m.GetCheckpointPart(); asked != nil && part != nil {
		return part.Number == asked.Number && part.Offset == asked.Offset
	}
	asked, echo := question.GetRangeRequest(), m.GetRange().GetRequest()
	return asked != nil && echo != nil && echo.Checkpoint == asked.Checkpoint && echo.DigestOnly == asked.DigestOnly &&
		echo.LimitBytes == asked.LimitBytes && bytes.Equal(echo.Start, asked.Start) && bytes.Equal(echo.End, asked.End)
}

// claim returns the digest that an executor vouches for, or nil if it could not
// answer, and whether it also sent the bytes that have that digest.
func (t testimony) claim() (digest []byte, backed bool) {
	if part := t.GetCheckpointPart(); part.GetStatement() != nil {
		sum := wire.Hash(part.Data, wire.Number(part.Size))
		return sum[:], true
	}
	if r := t.GetRange(); r.GetStatement() != nil {
		return r.Statement.Digests, bytes.Equal(r.Statement.Digests, r.Digest())
	}
	return nil, false
}

// verdict waits for an answer that has the inquiry's proof.
func (q *inquiry) verdict(ctx context.Context, asked int) (*wire.Message, error) {
	var poll quorum.Poll[struct{}]
	backing := map[string]*wire.Message{}
	var overdue <-chan time.Time
	for ; asked > 0; asked-- {
		t, heard := q.next(ctx, overdue)
		if !heard {
			break
		}
		digest, backed := t.claim()
		if digest == nil {
			continue
		}
		if backed {
			backing[string(digest)] = t.Message
		}
		delete(q.unheard, t.executor)
		claim := quorum.Claim[struct{}]{Executor: t.executor, Variant: t.variant, Answer: digest}
		poll.Add(claim)
		vouching := poll.Vouching(claim)
		seconded := slices.ContainsFunc(vouching, func(variant string) bool { return variant != t.variant })
		answer := backing[string(digest)]
		switch {
		case answer == nil || !seconded:
		case q.proof == twoVariants || quorum.Corroborated(vouching, ""):
			return answer, nil
		case overdue == nil && !q.awaitsHonest():
			overdue = time.After(witnessTime)
		}
	}
	verdict, _, found := poll.Verdict(nil)
	answer := backing[string(verdict.Answer)]
	if q.proof != everyCopy || !found || answer == nil {
		return nil, fmt.Errorf("%w: too few variants served the same records", meta.Overloaded)
	}
	if q.awaitsHonest() {
		return nil, fmt.Errorf("%w: too few copies vouch for the records, and these did not answer: %s", meta.NoMajority, strings.Join(slices.Sorted(maps.Keys(q.unheard)), ", "))
	}
	for _, claim := range poll.Dissent(verdict) {
		q.disputedBy = append(q.disputedBy, claim.Executor)
	}
	return answer, nil
}

func (q *inquiry) awaitsHonest() bool { return quorum.IncludesHonest(maps.Values(q.unheard)) }

func (q *inquiry) next(ctx context.Context, overdue <-chan time.Time) (t testimony, heard bool) {
	select {
	case t = <-q.answers:
		return t, true
	case <-ctx.Done():
	case <-overdue:
	}
	return t, false
}

func (s cellService) inquire(ctx context.Context, view *wire.View, questions map[string]*wire.Message, needed proof) (answer *wire.Message, disputedBy []string, err error) {
	asked := len(questions)
	if asked < 2 {
		return nil, nil, fmt.Errorf("%w: fewer than two variants can serve the records", meta.NoMajority)
	}
	q := &inquiry{proof: needed, questions: questions, unheard: view.Witnesses(), answers: make(chan testimony, asked)}
	defer s.post(func() { s.inquiries = slices.DeleteFunc(s.inquiries, func(other *inquiry) bool { return other == q }) })
	opened, _ := await(ctx, s.gateway, func(answer func(bool)) {
		room := len(s.inquiries) < maxInquiries
		if room {
			s.inquiries = append(s.inquiries, q)
			for executor, question := range questions {
				s.send(executor, question)
			}
		}
		answer(room)
	})
	if !opened {
		return nil, nil, fmt.Errorf("%w: too many copies are under way", meta.Overloaded)
	}
	answer, err = q.verdict(ctx, asked)
	return answer, q.disputedBy, err
}

// viewAt waits for a fresh view in which a checkpoint is certified.
func (s cellService) viewAt(ctx context.Context, checkpoint uint64) (*wire.View, error) {
	for ; ctx.Err() == nil; time.Sleep(10 * node.Tick) {
		heard, _ := await(ctx, s.gateway, func(answer func(picture)) {
			view, _, fresh := s.View()
			answer(picture{view: view, fresh: fresh})
		})
		if !heard.fresh {
			break
		}
		if heard.view.Certified >= checkpoint {
			return heard.view, nil
		}
	}
	return nil, fmt.Errorf("%w: gateway %s hears of no new checkpoints", meta.NoMajority, s.id)
}

// sources draws one fit executor of each variant, and returns the other fit ones too. Standbys come first, so that a copy takes nothing from the seats.
func sources(view *wire.View, fit func(*wire.Status) bool) (firsts, others []string) {
	members, variants := slices.Clone(view.Members), map[string]bool{}
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	for _, role := range []wire.Member_Role{wire.Member_STANDBY, wire.Member_ACTIVE} {
		for _, m := range members {
			switch {
			case m.Role != role || m.Status.GetPhase() != wire.Status_WHOLE || !fit(m.Status):
			case variants[m.Variant]:
				others = append(others, m.Id)
			default:
				firsts = append(firsts, m.Id)
				variants[m.Variant] = true
			}
		}
	}
	return firsts, others
}

func (s cellService) CopyRange(ctx context.Context, in *api.CopyRangeRequest) (*api.CopyRangeReply, error) {
	if err := needAdmin(ctx, "copy the cell"); err != nil {
		return nil, err
	}
	heard, err := s.picture(ctx)
	if err != nil {
		return nil, err
	}
	// An older program would take sound records for damage, and leave whole tables out of a backup.
	// It would repeat any other refusal for a minute, and its `store set` keeps the store closed meanwhile.
	if rules := heard.view.GetRules(); rules > in.NewestRules {
		return nil, api.StatusError(fmt.Errorf("%w: the cell follows rules %d, which this program lacks: use that of the cell's release", meta.NotPermitted, rules))
	}
	return s.copyRange(ctx, in)
}

func (s cellService) copyRange(ctx context.Context, in *api.CopyRangeRequest) (*api.CopyRangeReply, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTime)
	defer cancel()
	view, err := s.viewAt(ctx, 0)
	if err != nil {
		return nil, api.StatusError(err)
	}
	checkpoint, questions := view.Certified+copyLead, map[string]*wire.Message{}
	firsts, others := sources(view, func(status *wire.Status) bool { return status.Applied+copyLag >= view.Certified })
	asked, senders, needed := slices.Concat(firsts, others), len(firsts), everyCopy
	if !in.EveryVariant && len(firsts) >= wire.SeatCount {
		asked, senders, needed = firsts[:wire.SeatCount], 1, fewCopies
	}
	for i, executor := range asked {
		questions[executor] = &wire.Message{Body: &wire.Message_RangeRequest{RangeRequest: &wire.RangeRequest{
			Checkpoint: checkpoint, Start: in.Start, End: in.End, LimitBytes: copyRangeBytes, DigestOnly: i >= senders,
		}}}
	}
	answer, disputedBy, err := s.inquire(ctx, view, questions, needed)
	if err != nil {
		return nil, api.StatusError(err)
	}
	certified, err := s.viewAt(ctx, checkpoint)
	if err == nil && certified.Era != view.Era {
		err = fmt.Errorf("%w: the leader changed while the records were read", meta.NoMajority)
	}
	if err != nil {
		return nil, api.StatusError(err)
	}
	return &api.CopyRangeReply{Checkpoint: checkpoint, Records: answer.GetRange().GetRecords(), Next: answer.GetRange().GetNext(), AsOf: momentOf(certified), DisputedBy: disputedBy}, nil
}

func momentOf(view *wire.View) *api.Moment {
	return &api.Moment{Era: view.Era, WallTime: view.WallTime}
}

// CopyChanges always asks every variant: a copy that waited for a silent one would fall behind.
func (s cellService) CopyChanges(ctx context.Context, in *api.CopyChangesRequest) (*api.CopyChangesReply, error) {
	if err := needAdmin(ctx, "copy the cell"); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, copyTime)
	defer cancel()
	view, err := s.viewAt(ctx, in.Checkpoint+copyLead)
	if err != nil {
		return nil, api.StatusError(err)
	}
	questions := map[string]*wire.Message{}
	firsts, _ := sources(view, func(status *wire.Status) bool {
		return status.KeptAfter < in.Checkpoint && in.Checkpoint <= status.Applied
	})
	for _, executor := range firsts {
		questions[executor] = &wire.Message{Body: &wire.Message_CheckpointRequest{CheckpointRequest: &wire.CheckpointRequest{Number: in.Checkpoint, Offset: in.Offset}}}
	}
	if len(questions) < 2 && in.Checkpoint <= view.Forgotten {
		return nil, api.StatusError(fmt.Errorf("%w: checkpoint %d is no longer kept", meta.CursorExpired, in.Checkpoint))
	}
	answer, _, err := s.inquire(ctx, view, questions, twoVariants)
	if err != nil {
		return nil, api.StatusError(err)
	}
	return &api.CopyChangesReply{Piece: answer.GetCheckpointPart().GetData(), Size: answer.GetCheckpointPart().GetSize(), AsOf: momentOf(view)}, nil
}

func (s cellService) PauseWrites(ctx context.Context, in *api.PauseWritesRequest) (*api.Pause, error) {
	command := &wire.Command{Kind: wire.Command_PAUSE_WRITES, LimitMs: in.LimitMs}
	if err := s.authorize(ctx, command); err != nil {
		return nil, err
	}
	type result struct {
		checkpoint uint64
		err        error
	}
	paused, err := await(ctx, s.gateway, func(answer func(result)) {
		s.Ask(command, func(outcome *wire.Outcome, err error) { answer(result{outcome.GetCheckpoint(), err}) })
	})
	if paused.err != nil {
		return nil, api.StatusError(paused.err)
	}
	return &api.Pause{Checkpoint: paused.checkpoint}, err
}

func (s cellService) ResumeWrites(ctx context.Context, in *api.Pause) (*emptypb.Empty, error) {
	return s.order(ctx, &wire.Command{Kind: wire.Command_RESUME_WRITES, Checkpoint: in.Checkpoint})
}
